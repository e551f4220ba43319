package io.stretchlog.cli;

import static io.stretchlog.cli.CommandResult.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that act on a controller's permit, against a cluster of real processes. */
class PermitCommandsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @TempDir Path parent;

  @AfterEach
  void killCluster() {
    runOnCluster("local", "down", "--kill");
  }

  @Test
  void hungControllerIsRestartedAndOneRegionAtATimeIsReserved() throws Exception {
    runOnCluster("local", "up", "--brokers-per-region", 1, "--timeout", "5m").assertSuccess();
    LocalCluster cluster = LocalCluster.open(parent.resolve("cluster"));
    cluster.awaitInSync(TIMEOUT);

    runOnCluster("local", "pause-node", 1001).assertSuccess();
    Path oldLib = Files.createDirectory(parent.resolve("lib"));
    Files.createFile(oldLib.resolve("stretchlog-cli-0.1.0.jar"));
    runOnCluster("supervisor", "upgrade", "--region", "a", "--lib", oldLib, "--via", "a")
        .assertFailure(1, "may have been finalized");
    runOnCluster("broker", "restart", 1001, "--timeout", "3m").assertSuccess();

    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (runOnCluster("permit", "check-region", "a", "--reserve").exitCode() != 0) {
      assertThat(System.nanoTime() - deadlineNanos).as("region a is reserved in time").isNegative();
      Thread.sleep(500);
    }
    runOnCluster("permit", "check-region", "b", "--reserve")
        .assertFailure(1, "of region a is STOPPING");
  }

  private CommandResult runOnCluster(Object... arguments) {
    return run(
        Stream.concat(Arrays.stream(arguments), Stream.of("--dir", parent.resolve("cluster")))
            .toArray());
  }
}
