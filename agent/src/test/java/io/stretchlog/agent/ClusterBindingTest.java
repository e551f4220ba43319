package io.stretchlog.agent;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ClusterIdentity;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts controller 1001. A list of hosts names those of the controllers in regions a, b and c. */
class ClusterBindingTest {
  private static final ClusterIdentity ORIGINAL = new ClusterIdentity("test", "0.3.0", null);
  private static final String HOSTS = "a0 b0 c0";
  private static final String COPY_HOSTS = "a9 b9 c9";

  @TempDir private Path directory;
  private String registeredHosts = HOSTS;

  @ParameterizedTest
  @ValueSource(strings = {COPY_HOSTS, "a9 b9 c0", "a0 b9 c9"})
  void twoNewAddressesNeedAStatement(String hosts) throws IOException {
    startNode(ORIGINAL, HOSTS);

    assertRefused(ORIGINAL, hosts, "stretchlog restore");
    assertRefused(ORIGINAL, hosts, "stretchlog restore");

    startNode(confirmHosts(ORIGINAL, hosts), hosts);
    startNode(ORIGINAL, hosts);
  }

  @Test
  void rescheduledControllersNeedNoStatement() throws IOException {
    startNode(ORIGINAL, HOSTS);
    registeredHosts = "a1 b1 c1";

    // A supervisor knows only the moves in its own region.
    for (String hosts : List.of(HOSTS, "a2 b0 c0", "a3 b0 c0", "a4 b1 c1")) {
      assertThatCode(() -> startNode(ORIGINAL, hosts)).doesNotThrowAnyException();
    }
  }

  @Test
  void directoryOfAnEarlierReleaseStartsWithAnOutdatedConfigurationButNotAsACopy()
      throws IOException {
    registeredHosts = "a0 b1 c1";

    assertRefused(ORIGINAL, COPY_HOSTS, "[1001, 1002, 1003]");
    assertRefused(ORIGINAL, "a9 b9 c1", "[1001, 1002]");

    startNode(ORIGINAL, HOSTS);
  }

  @Test
  void directoryOfACopyNeverReturnsToTheOriginalOrJoinsAnotherCopy() throws IOException {
    startNode(ORIGINAL, HOSTS);
    startNode(confirmHosts(ORIGINAL.withInstanceId("drill"), COPY_HOSTS), COPY_HOSTS);

    assertRefused(confirmHosts(ORIGINAL, HOSTS), HOSTS, "the restored copy 'drill'");
    assertRefused(
        confirmHosts(ORIGINAL.withInstanceId("other"), HOSTS), HOSTS, "the restored copy 'drill'");
  }

  @Test
  void copyOfACopyNeedsItsOwnStatement() throws IOException {
    ClusterIdentity first = confirmHosts(ORIGINAL.withInstanceId("first"), COPY_HOSTS);
    startNode(first, COPY_HOSTS);

    assertRefused(first, "a8 b8 c8", "stretchlog restore");

    startNode(confirmHosts(first.withInstanceId("second"), "a8 b8 c8"), "a8 b8 c8");
  }

  private void assertRefused(ClusterIdentity identity, String hosts, String expectedText) {
    assertThatThrownBy(() -> startNode(identity, hosts)).hasMessageContaining(expectedText);
  }

  private void startNode(ClusterIdentity identity, String hosts) throws IOException {
    ClusterConfig registered = createConfig(ORIGINAL, registeredHosts);
    ClusterBinding.bindDirectory(
        new FileSystemDisk(directory),
        Stream.of(1001, 1002, 1003).map(registered::getPeerAddress).toList(),
        createConfig(identity, hosts),
        1001);
  }

  private static ClusterIdentity confirmHosts(ClusterIdentity identity, String hosts) {
    return identity.withConfirmedControllers(
        createConfig(identity, hosts).hashControllerAddresses());
  }

  private static ClusterConfig createConfig(ClusterIdentity identity, String hosts) {
    StringBuilder text =
        new StringBuilder(ConfigFile.formatIdentity(identity) + "insecure: true\nregions:\n");
    for (int index = 0; index < 3; index++) {
      text.append(
          "  %s: {controller: {id: %d, host: %s, peer_port: 1, admin_port: 2, data_directory: data}}\n"
              .formatted("abc".charAt(index), 1001 + index, hosts.split(" ", -1)[index]));
    }
    return ConfigFile.parse(text.toString(), Path.of("cluster.yaml"));
  }
}
