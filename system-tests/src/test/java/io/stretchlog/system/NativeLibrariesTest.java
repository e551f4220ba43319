package io.stretchlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibrariesTest {
  @Test
  void brokerLoadsItsCodecsAtTheStartWithoutATemporaryDirectory(@TempDir Path directory)
      throws Exception {
    List<String> jvmOptions =
        List.of(
            "-Xmx256m",
            "-XX:TieredStopAtLevel=1",
            "-Djava.io.tmpdir=" + directory.resolve("missing"));
    try (LocalCluster cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            new LocalOptions().setBrokersPerRegion(1).setJvmOptions(jvmOptions))) {
      long pid = cluster.getInfo().regions().get("a").brokers().getFirst().pid();

      assertThat(Files.readString(Path.of("/proc/" + pid + "/maps")))
          .contains("libzstd-jni", "libsnappyjava");
    }
  }
}
