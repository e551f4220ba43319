package io.stretchlog.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.storage.FinalizedDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReleaseCheckTest {
  @TempDir private Path libDirectory;
  @TempDir private Path dataDirectory;

  @ParameterizedTest
  @CsvSource({
    "0.2.1, 1, true",
    "0.2.1, 2, true",
    "0.2.1, 3, false",
    "0.3.0, 3, true",
    "0.3.0, 4, false",
    "0.3.1, 4, true",
    "0.1.0, 2, false"
  })
  void releaseMustReadTheFormatVersion(String version, int formatVersion, boolean isAllowed)
      throws IOException {
    Files.createFile(libDirectory.resolve("stretchlog-cli-" + version + ".jar"));
    FinalizedDirectories.writeIdentity(dataDirectory, 1001, formatVersion);
    NodeConfig node = new ControllerConfig(1001, "localhost", null, 1, 2, dataDirectory);

    assertThat(ReleaseCheck.findFormatError(libDirectory, List.of(node)).isEmpty())
        .isEqualTo(isAllowed);
  }
}
