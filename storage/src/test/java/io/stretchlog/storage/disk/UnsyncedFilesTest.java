package io.stretchlog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A written file has an open descriptor until its sync, so its inode keeps any write error. */
@EnabledOnOs(OS.LINUX)
class UnsyncedFilesTest {
  @TempDir Path directory;

  @Test
  void descriptorStaysOpenUntilTheSyncOrTheDeletion() throws IOException {
    Disk disk = new FileSystemDisk(directory);
    for (String name : List.of("synced", "synced", "deleted")) {
      writeFile(disk, name);
    }
    assertThat(listOpenFiles()).containsExactlyInAnyOrder("synced", "deleted");

    disk.syncFiles(List.of("synced"));
    assertThat(listOpenFiles()).containsExactly("deleted");

    disk.delete("deleted");
    assertThat(listOpenFiles()).isEmpty();
  }

  @Test
  void descriptorsAreBounded() throws IOException {
    Disk disk = new FileSystemDisk(directory);
    List<String> names =
        IntStream.range(0, FileSystemDisk.MAX_UNSYNCED_FILE_COUNT + 3)
            .mapToObj(Integer::toString)
            .toList();
    for (String name : names) {
      writeFile(disk, name);
    }
    assertThat(listOpenFiles()).hasSize(FileSystemDisk.MAX_UNSYNCED_FILE_COUNT);

    for (String name : names) {
      disk.delete(name);
    }
    assertThat(listOpenFiles()).isEmpty();
  }

  private static void writeFile(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name, Disk.Mode.WRITE)) {
      file.write(0, ByteBuffer.allocate(1));
    }
  }

  private List<String> listOpenFiles() throws IOException {
    List<String> names = new ArrayList<>();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          Path target = Files.readSymbolicLink(descriptor);
          if (target.startsWith(directory.toRealPath())) {
            names.add(target.getFileName().toString());
          }
        } catch (NoSuchFileException closedByAnotherThread) {
          continue;
        }
      }
    }
    return names;
  }
}
