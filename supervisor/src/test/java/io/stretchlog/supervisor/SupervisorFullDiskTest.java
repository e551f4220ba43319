package io.stretchlog.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.supervisor.process.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A supervisor that cannot write its files still restarts nodes. */
class SupervisorFullDiskTest extends SupervisorFixture {
  SupervisorFullDiskTest() throws IOException {}

  /** On a full disk, that write would fail. */
  @Test
  void successorStartsANodeWithoutRewritingItsConfiguration() throws Exception {
    Path nodeConfigFile = directory.resolve("supervisor/nodes.yaml");
    FileTime oldTime = FileTime.fromMillis(0);
    Files.setLastModifiedTime(nodeConfigFile, oldTime);
    restartSupervisor();
    firstProcess.destroyForcibly();
    awaitProcessOtherThan(firstProcess);
    assertThat(Files.getLastModifiedTime(nodeConfigFile)).isEqualTo(oldTime);
  }

  @Test
  void requestedRestartThatCannotBeRecordedIsExecutedOnce() throws Exception {
    Path stateFile = makeUnwritable("state.json");
    controller.confirmError = "BLOCKED";
    controller.state = Permit.State.GRANTED;
    controller.request = new PermitRequest(BROKER_ID, false, true, "operator");
    awaitPolls();
    assertThat(firstProcess.isAlive()).isTrue();

    controller.confirmError = null;
    ProcessHandle secondProcess = awaitProcessOtherThan(firstProcess);
    awaitPolls();
    Files.delete(stateFile);
    awaitPolls();

    assertThat(controller.state).isEqualTo(Permit.State.STOPPING);
    assertThat(findProcess()).contains(secondProcess);
  }

  @Test
  void taskThatCannotBeRecordedDoesNotStopThePollForRequestedRestarts() throws Exception {
    controller.confirmError = "BLOCKED";
    client.send(new Request.Disrupt(Disruption.ofRestart(BROKER_ID)));
    awaitPolls();
    makeUnwritable("state.json");
    controller.state = Permit.State.WITHDRAWN;
    awaitPolls();
    int listCount = controller.listCount.get();

    awaitPolls();

    assertThat(controller.listCount).hasValueGreaterThan(listCount);
  }

  @Test
  void nodeReturnsIfTheDiskFillsWhileItStops() throws Exception {
    int peerPort = client.readRegion().brokers().getFirst().peerPort();
    waitUntil(() -> FreePorts.isListening("127.0.0.1", peerPort));
    Path hungFile = Files.createFile(dataFile.resolveSibling(FakeNode.HUNG_FILE));
    controller.state = Permit.State.GRANTED;
    controller.request = new PermitRequest(BROKER_ID, false, true, "operator");
    waitUntil(() -> controller.state == Permit.State.STOPPING);
    controller.isBrokerUp = false;
    makeUnwritable("state.json");

    Files.delete(hungFile);

    await()
        .atMost(Duration.ofSeconds(25))
        .until(
            this::findProcess,
            process -> process.isPresent() && !process.get().equals(firstProcess));
    ProcessHandle secondProcess = findProcess().orElseThrow();
    awaitPolls();
    assertThat(secondProcess.isAlive()).isTrue();
  }

  @Test
  void unrecordedRestartIsWithdrawnIfTheNodesConfigurationCannotBeWritten() throws Exception {
    // The node reads nodes.yaml before it listens.
    int peerPort = ConfigFile.read(configFile).getNode(BROKER_ID).peerPort();
    waitUntil(() -> FreePorts.isListening("127.0.0.1", peerPort));
    makeUnwritable("state.json");
    makeUnwritable("nodes.yaml");
    controller.state = Permit.State.GRANTED;
    controller.request = new PermitRequest(BROKER_ID, false, true, "operator");
    waitUntil(() -> controller.state == Permit.State.WITHDRAWN);
    assertThat(firstProcess.isAlive()).isTrue();
  }

  private Path makeUnwritable(String fileName) throws IOException {
    Path file = directory.resolve("supervisor").resolve(fileName);
    Files.deleteIfExists(file);
    return Files.createDirectory(file);
  }
}
