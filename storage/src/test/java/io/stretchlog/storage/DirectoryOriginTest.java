package io.stretchlog.storage;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryOriginTest {
  @TempDir private Path root;

  @Test
  void renamedDirectoryStaysAnOriginal() throws IOException {
    Path original = Files.createDirectory(root.resolve("original"));
    assertThat(open(original).detectCopy()).isFalse();
    assertThat(open(Files.move(original, root.resolve("renamed"))).detectCopy()).isFalse();
  }

  @Test
  void copyIsDetectedUntilItIsRecordedAsTheOriginal() throws IOException {
    Path original = Files.createDirectory(root.resolve("original"));
    open(original).detectCopy();
    Path copy = Files.createDirectory(root.resolve("copy"));
    for (String name : List.of("origin", "origin.marker")) {
      Files.copy(original.resolve(name), copy.resolve(name), COPY_ATTRIBUTES);
    }

    assertThat(open(copy).detectCopy()).isTrue();
    assertThat(open(copy).detectCopy()).isTrue();
    open(copy).recordAsOriginal();
    assertThat(open(copy).detectCopy()).isFalse();
  }

  @Test
  void backupOfAnEarlierStartIsDetectedIfTheRestoreLeavesTheMarkerAlone() throws IOException {
    open(root).detectCopy();
    byte[] backup = Files.readAllBytes(root.resolve("origin"));
    assertThat(open(root).detectCopy()).isFalse();

    Files.write(root.resolve("origin"), backup);
    assertThat(open(root).detectCopy()).isTrue();
  }

  private static DirectoryOrigin open(Path directory) throws IOException {
    return new DirectoryOrigin(directory, new FileSystemDisk(directory));
  }
}
