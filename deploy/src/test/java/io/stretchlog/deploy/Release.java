package io.stretchlog.deploy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** The release archive, unpacked outside the checkout. */
record Release(Path home) {
  /** The output of {@code system-tests/build-previous-release}. */
  static final Release PREVIOUS =
      new Release(Path.of("../.build/previous-release").toAbsolutePath());

  static final String PREVIOUS_IMAGE = "stretchlog:0.3.0";

  static Release unpack(Path directory) {
    Path home = directory.resolve("release");
    ChildProcess.start(
            home,
            directory.resolve("tar.log"),
            Map.of(),
            List.of("tar", "--strip-components=1", "-xzf", System.getProperty("release.archive")))
        .awaitSuccess();
    return new Release(home);
  }

  ChildProcess startCommand(Path workingDirectory, String... arguments) {
    return ChildProcess.start(
        workingDirectory,
        workingDirectory.resolve("logs/stretchlog-" + UUID.randomUUID() + ".log"),
        Map.of(),
        Stream.concat(Stream.of(home.resolve("bin/stretchlog").toString()), Stream.of(arguments))
            .toList());
  }
}
