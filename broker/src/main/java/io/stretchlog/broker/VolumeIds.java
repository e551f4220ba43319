package io.stretchlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Tells the controller which brokers share their free space. */
final class VolumeIds {
  /** Unlike the host name, it is the same in all containers of a machine. */
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private VolumeIds() {}

  /**
   * Returns a hash of the machine and of the device of {@code directory}, of 53 bits so that JSON
   * keeps it exact. {@code host} stands for the machine outside Linux.
   */
  static long computeVolumeId(Path directory, String host) throws IOException {
    String machine = Files.isReadable(BOOT_ID_FILE) ? Files.readString(BOOT_ID_FILE) : host;
    String name = machine + " " + Files.getAttribute(directory, "unix:dev");
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getMostSignificantBits() >>> 11;
  }
}
