package io.stretchlog.metadata.rollback;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.DiskProgress;
import io.stretchlog.storage.DirectoryOrigin;
import io.stretchlog.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rollback restores the file last-boot; the origin's marker stays valid, as in a snapshot. */
class RollbackCheckTest {
  private static final long DISK_ID = 7;

  @TempDir private Path volume;
  @TempDir private Path externalDirectory;
  private final Map<String, String> environment = new HashMap<>();
  private DirectoryOrigin origin;
  private RollbackCheck check;

  @Test
  void earlierBootIsACopyUntilItHasCaughtUp() throws IOException {
    addFile(DiskProgress.FILE_VARIABLE);
    assertThat(detectCopy(DISK_ID, 10)).isFalse();
    byte[] snapshot = Files.readAllBytes(volume.resolve("last-boot"));
    assertThat(detectCopy(DISK_ID, 10)).isFalse();

    Files.write(volume.resolve("last-boot"), snapshot);
    assertThat(detectCopy(DISK_ID, 10)).isTrue();
    assertThat(detectCopy(DISK_ID, 11)).isTrue();

    origin.recordAsOriginal();
    assertThat(detectCopy(DISK_ID, 12)).isFalse();
  }

  @Test
  void emptyDisksKeepTheEvidenceAgainstASnapshotOfTheirPredecessor() throws IOException {
    addFile(DiskProgress.FILE_VARIABLE);
    detectCopy(DISK_ID, 10);
    byte[] snapshot = Files.readAllBytes(volume.resolve("last-boot"));
    detectCopy(DISK_ID, 10);
    byte[] original = Files.readAllBytes(volume.resolve("last-boot"));
    for (long emptyDiskId : List.of(8L, 9L)) {
      Files.delete(volume.resolve("last-boot"));
      assertThat(detectCopy(emptyDiskId, 0)).isFalse();
    }

    Files.write(volume.resolve("last-boot"), original);
    assertThat(detectCopy(DISK_ID, 10)).isFalse();
    Files.write(volume.resolve("last-boot"), snapshot);
    assertThat(detectCopy(DISK_ID, 10)).isTrue();
  }

  @Test
  void snapshotWithoutAnOriginRecordIsACopy() throws IOException {
    addFile(DiskProgress.FILE_VARIABLE);
    detectCopy(DISK_ID, 10);
    for (String name : List.of("last-boot", "origin", "origin.marker")) {
      Files.delete(volume.resolve(name));
    }

    assertThat(detectCopy(DISK_ID, 10)).isTrue();
    assertThat(detectCopy(DISK_ID, 10)).isTrue();
  }

  @Test
  @Timeout(60)
  void earlierWalPositionOfTheSameBootIsACopy() throws IOException, InterruptedException {
    Path file = addFile(DiskProgress.FILE_VARIABLE);
    detectCopy(DISK_ID, 10);
    check.updateWalPosition(20);
    while (!Files.readString(file).equals(check.getProgress().formatLine())) {
      Thread.sleep(1);
    }

    assertThat(detectCopy(DISK_ID, 19)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"7 1 99", "7 2 10\r\n", "8 9 99", "", "7 99999999999999999999 1"})
  void olderForeignOrDamagedProgressIsNoEvidence(String text) throws IOException {
    Path file = addFile(DiskProgress.FILE_VARIABLE);
    detectCopy(DISK_ID, 10);
    detectCopy(DISK_ID, 10);
    Files.writeString(file, text);

    assertThat(detectCopy(DISK_ID, 10)).isFalse();
  }

  @Test
  void operatorOverridesTheEvidenceOfAReadOnlyFile() throws IOException {
    Path file = addFile(DiskProgress.FILE_VARIABLE);
    environment.put(DiskProgress.READ_ONLY_VARIABLE, "true");
    detectCopy(DISK_ID, 10);
    Files.writeString(file, "7 5 99");
    assertThat(detectCopy(DISK_ID, 10)).isTrue();

    Files.delete(volume.resolve("origin"));

    assertThat(detectCopy(DISK_ID, 10)).isFalse();
    assertThat(detectCopy(DISK_ID, 10)).isFalse();
    assertThat(file).hasContent("7 5 99");
  }

  @ParameterizedTest
  @ValueSource(strings = {"STRETCHLOG_VOLUME_ID_FILE", "STRETCHLOG_VM_GENERATION_ID_FILE"})
  void onlyAChangedIdIsEvidence(String variable) throws IOException {
    Path file = addFile(variable);
    assertThat(detectCopy(DISK_ID, 10)).isFalse();
    for (String text : List.of("first\n", "first\r\n", "\n")) {
      Files.writeString(file, text);
      assertThat(detectCopy(DISK_ID, 10)).isFalse();
    }

    Files.writeString(file, "second");

    assertThat(detectCopy(DISK_ID, 10)).isTrue();
  }

  private Path addFile(String variable) {
    Path file = externalDirectory.resolve(variable);
    environment.put(variable, file.toString());
    return file;
  }

  private boolean detectCopy(long diskId, long walPosition) throws IOException {
    FileSystemDisk disk = new FileSystemDisk(volume);
    origin = new DirectoryOrigin(volume, disk);
    check = new RollbackCheck(disk, diskId, walPosition, environment);
    check.recordBoot(origin);
    return origin.detectCopy();
  }
}
