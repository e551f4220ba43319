/* An LD_PRELOAD library that delays every call that waits for a device write: syncs, and writes to
 * files that are open with O_DSYNC or O_DIRECT. The file SLOW_DISK_FILE holds the current delay in
 * microseconds, as a native uint32.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile uint32_t* delay_us;

__attribute__((constructor)) static void map_delay_file(void) {
  const char* path = getenv("SLOW_DISK_FILE");
  int fd = path ? open(path, O_RDONLY) : -1;
  delay_us = mmap(NULL, sizeof *delay_us, PROT_READ, MAP_SHARED, fd, 0);
  if (delay_us == MAP_FAILED) {
    perror("SLOW_DISK_FILE");
    exit(1);
  }
  close(fd);
}

static void delay_call(void) {
  uint32_t micros = *delay_us;
  struct timespec remaining = {micros / 1000000, micros % 1000000 * 1000};
  while (micros && nanosleep(&remaining, &remaining)) {
  }
}

ssize_t pwrite64(int fd, const void* buffer, size_t length, off64_t position) {
  if (*delay_us && fcntl(fd, F_GETFL) & (O_DSYNC | O_DIRECT)) {
    delay_call();
  }
  return syscall(SYS_pwrite64, fd, buffer, length, position);
}

int fsync(int fd) {
  delay_call();
  return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
  delay_call();
  return syscall(SYS_fdatasync, fd);
}

int syncfs(int fd) {
  delay_call();
  return syscall(SYS_syncfs, fd);
}
