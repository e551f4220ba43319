package io.stretchlog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A full disk is retried and every other error stops the node, so the two must not be confused. */
class ChannelFileTest {
  private static final Path PATH = Path.of("/mnt/quota-volume/wal/0.wal");

  @ParameterizedTest
  @ValueSource(strings = {"No space left on device", "Disk quota exceeded", "Quota exceeded"})
  void recognizesAFullDiskOnOpenAndOnWrite(String reason) {
    assertThat(ChannelFile.classifyError(PATH, new IOException(reason)))
        .isInstanceOf(DiskFullException.class);
    assertThat(
            ChannelFile.classifyError(PATH, new FileSystemException(PATH.toString(), null, reason)))
        .isInstanceOf(DiskFullException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "Structure needs cleaning, true",
    "Input/output error, true",
    "Bad message, true",
    "Too many open files, false",
    "Read-only file system, false"
  })
  void recognizesADamagedInode(String reason, boolean isDamage) {
    IOException error = new FileSystemException(PATH.toString(), null, reason);

    assertThat(ChannelFile.classifyLookupError(PATH, error) instanceof DamagedFileException)
        .isEqualTo(isDamage);
  }

  @Test
  void errorOfAnOpenFileNamesIt(@TempDir Path directory) throws IOException {
    ChannelFile file = new ChannelFile(PATH, FileChannel.open(directory));
    assertThatThrownBy(() -> file.read(0, ByteBuffer.allocate(1)))
        .isNotInstanceOf(DamagedFileException.class)
        .hasMessageContaining(PATH.toString());
    file.close();
    assertThatThrownBy(file::sync).hasMessageContaining(PATH.toString());
  }

  @Test
  void ignoresThePathInTheMessage() {
    IOException denied = new AccessDeniedException(PATH.toString());
    IOException failed = new FileSystemException(PATH.toString(), null, "Input/output error");

    assertThat(ChannelFile.classifyError(PATH, denied)).isSameAs(denied);
    assertThat(ChannelFile.classifyError(PATH, failed)).isSameAs(failed);
  }
}
