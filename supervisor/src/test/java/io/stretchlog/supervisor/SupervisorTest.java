package io.stretchlog.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.stretchlog.admin.AdminTokens;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.storage.FinalizedDirectories;
import io.stretchlog.supervisor.Task.Phase;
import io.stretchlog.supervisor.process.FreePorts;
import io.stretchlog.supervisor.process.ProcessTag;
import io.stretchlog.supervisor.process.Processes;
import io.stretchlog.supervisor.process.StateFiles;
import io.stretchlog.transport.tls.CertificateGenerator;
import io.stretchlog.transport.tls.CertifiedKey;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Permits, tasks and upgrades of a supervisor. */
class SupervisorTest extends SupervisorFixture {
  private static final String OTHER_RELEASE = "other-release";

  SupervisorTest() throws IOException {}

  @Test
  void successorAdoptsNodesAndRestartsThemWithoutAController() throws Exception {
    restartSupervisor();
    client.send(new Request.SetHeld(BROKER_ID, false));
    assertThat(findProcess()).contains(firstProcess);

    controller.close();
    firstProcess.destroyForcibly();

    assertThat(awaitProcessOtherThan(firstProcess).isAlive()).isTrue();
    assertThat(dataFile).exists();
  }

  @Test
  void stopsNothingUntilThePermitIsGrantedAndConfirmed() throws Exception {
    int firstPort = client.readRegion().brokers().getFirst().peerPort();
    String requestId =
        client.send(new Request.Disrupt(new Disruption(BROKER_ID, true, true, false)));
    awaitDetail(requestId, "region b is down");
    assertThat(controller.request.wipesDisk()).isTrue();
    controller.confirmError = "BLOCKED";
    controller.state = Permit.State.GRANTED;
    awaitDetail(requestId, "the last check failed");
    restartSupervisor();
    awaitPolls();
    assertThat(firstProcess.isAlive()).isTrue();
    assertThat(dataFile).exists();

    controller.confirmError = null;
    awaitProcessOtherThan(firstProcess);

    assertThat(dataFile).doesNotExist();
    assertThat(client.readRegion().brokers().getFirst().peerPort()).isNotEqualTo(firstPort);
    assertThat(client.readTasks(requestId).getFirst().phase()).isEqualTo(Phase.RECOVERING);
    controller.state = Permit.State.RELEASED;
    awaitPhase(requestId, Phase.COMPLETED);
  }

  @Test
  void executesARequestedRestartOnceDespiteItsOwnRestart() throws Exception {
    controller.state = Permit.State.GRANTED;
    controller.request = new PermitRequest(BROKER_ID, false, true, "operator");
    ProcessHandle secondProcess = awaitProcessOtherThan(firstProcess);

    restartSupervisor();
    awaitPolls();

    assertThat(controller.state).isEqualTo(Permit.State.STOPPING);
    assertThat(findProcess()).contains(secondProcess);
    assertThat(dataFile).exists();
  }

  @Test
  void permitOfACrashedProcessDoesNotAllowAWipe() throws Exception {
    String requestId =
        client.send(new Request.Disrupt(new Disruption(BROKER_ID, false, true, false)));
    awaitDetail(requestId, "region b is down");

    controller.state = Permit.State.RECOVERING;
    awaitPolls();

    assertThat(client.readTasks(requestId).getFirst().phase()).isEqualTo(Phase.AWAITING_PERMIT);
    assertThat(dataFile).exists();
  }

  @Test
  void permitOfACrashedProcessDoesNotStopItsStartingSuccessor() throws Exception {
    String requestId = client.send(new Request.Disrupt(Disruption.ofRestart(BROKER_ID)));
    awaitDetail(requestId, "region b is down");
    firstProcess.destroyForcibly();
    ProcessHandle successor = awaitProcessOtherThan(firstProcess);

    controller.isBrokerUp = false;
    controller.state = Permit.State.GRANTED;
    awaitPolls();
    assertThat(controller.state).isEqualTo(Permit.State.GRANTED);
    controller.state = Permit.State.RELEASED;
    awaitPhase(requestId, Phase.COMPLETED);

    assertThat(findProcess()).contains(successor);
  }

  @Test
  void processThatStartedBeforeARequestDoesNotCountAsItsRestart() throws Exception {
    controller.isBrokerUp = false;
    String requestId = client.send(new Request.Disrupt(Disruption.ofRestart(BROKER_ID)));
    awaitDetail(requestId, "region b is down");

    // The permit named the predecessor of firstProcess, which now registers.
    controller.isBrokerUp = true;
    controller.stateOfNextRequest = Permit.State.GRANTED;
    controller.state = Permit.State.RELEASED;
    waitUntil(() -> client.readTasks(requestId).getFirst().phase() != Phase.AWAITING_PERMIT);

    assertThat(Processes.isRunning(firstProcess)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartIsCancelledWhileTheConfigurationIsInvalid(boolean isRequestedAtController)
      throws Exception {
    String validText = Files.readString(configFile);
    StateFiles.writeText(configFile, validText + "tuning: {wal: {size: 1}}\n");
    controller.state = Permit.State.GRANTED;
    if (isRequestedAtController) {
      controller.request = new PermitRequest(BROKER_ID, false, true, "rolling restart");
    } else {
      client.send(new Request.Disrupt(Disruption.ofRestart(BROKER_ID)));
    }
    waitUntil(() ->
        client.readState().getTasks().stream()
            .anyMatch(task -> task.phase() != Phase.AWAITING_PERMIT));

    Task task = client.readState().getTasks().getFirst();
    assertThat(task.phase()).isEqualTo(Phase.CANCELLED);
    assertThat(task.detail()).contains("unknown setting 'wal.size'");
    assertThat(controller.state == Permit.State.WITHDRAWN).isEqualTo(isRequestedAtController);
    assertThat(firstProcess.isAlive()).isTrue();

    StateFiles.writeText(configFile, validText);
    controller.stateOfNextRequest = Permit.State.GRANTED;
    client.send(new Request.Disrupt(Disruption.ofRestart(BROKER_ID)));
    awaitProcessOtherThan(firstProcess);
  }

  @ParameterizedTest
  @ValueSource(strings = {"expired", "is not the key of", "missing"})
  void restartIsCancelledWhileTheCertificateIsInvalid(String expectedError) throws Exception {
    Path certificateFile = directory.resolve("node.crt");
    Path keyFile = directory.resolve("node.key");
    CertifiedKey authority = CertificateGenerator.createAuthority(null, Duration.ofDays(99));
    authority.write(directory.resolve("ca.crt"), directory.resolve("ca.key"));
    Duration validity = expectedError.equals("expired") ? Duration.ZERO : Duration.ofDays(99);
    CertificateGenerator.issueCertificate(authority, "node", "a", List.of(), validity)
        .write(certificateFile, keyFile);
    if (expectedError.equals("is not the key of")) {
      authority.write(directory.resolve("unused.crt"), keyFile);
    } else if (expectedError.equals("missing")) {
      Files.delete(keyFile);
    }
    StateFiles.writeText(
        configFile,
        Files.readString(configFile)
            + "peer_tls: {certificate_file: node.crt, private_key_file: node.key, ca_file:"
            + " ca.crt}\n");
    controller.state = Permit.State.GRANTED;
    controller.request = new PermitRequest(BROKER_ID, false, true, "rolling restart");
    waitUntil(() ->
        client.readState().getTasks().stream()
            .anyMatch(task -> task.phase() != Phase.AWAITING_PERMIT));

    Task task = client.readState().getTasks().getFirst();
    assertThat(task.phase()).isEqualTo(Phase.CANCELLED);
    assertThat(task.detail()).contains("could not start again", expectedError);
    assertThat(controller.state).isEqualTo(Permit.State.WITHDRAWN);
    assertThat(firstProcess.isAlive()).isTrue();

    CertificateGenerator.issueCertificate(authority, "node", "a", List.of(), Duration.ofDays(99))
        .write(certificateFile, keyFile);
    controller.stateOfNextRequest = Permit.State.GRANTED;
    client.send(new Request.Disrupt(Disruption.ofRestart(BROKER_ID)));
    awaitProcessOtherThan(firstProcess);
  }

  @Test
  void hungProcessIsKilledWithoutWaitingForItToResume() throws Exception {
    makeProcessIgnoreSigterm();
    controller.isExempt = true;
    controller.state = Permit.State.GRANTED;
    controller.request = new PermitRequest(BROKER_ID, false, true, "operator");

    // Half of supervisor.stop_timeout_ms.
    await().atMost(Duration.ofSeconds(15)).until(() -> !firstProcess.isAlive());
    awaitProcessOtherThan(firstProcess);
  }

  @Test
  void processThatWaitsForTheGateIsKilledAndWipedOnlyAfterANewConfirmation() throws Exception {
    Files.writeString(
        configFile, "tuning: {supervisor: {stop_timeout_ms: 200}}\n", StandardOpenOption.APPEND);
    restartSupervisor();
    makeProcessIgnoreSigterm();
    controller.confirmErrorAfterSuccess = "BLOCKED";
    controller.state = Permit.State.GRANTED;
    String requestId =
        client.send(new Request.Disrupt(new Disruption(BROKER_ID, false, true, false)));

    waitUntil(() -> controller.state == Permit.State.STOPPING);
    awaitPolls();
    restartSupervisor();
    awaitPolls();
    assertThat(firstProcess.isAlive()).isTrue();
    assertThat(dataFile).exists();
    awaitDetail(requestId, "the last check failed");

    controller.confirmErrorAfterSuccess = null;
    controller.confirmError = null;
    awaitPhase(requestId, Phase.RECOVERING);
    assertThat(dataFile).doesNotExist();
  }

  @Test
  void expiredRequestIsRepeated() throws Exception {
    String requestId = client.send(new Request.Disrupt(Disruption.ofRestart(BROKER_ID)));
    awaitDetail(requestId, "region b is down");
    supervisor.close();
    controller.isExpired = true;
    controller.state = Permit.State.WITHDRAWN;

    restartSupervisor();

    waitUntil(() -> controller.state == Permit.State.WAITING);
    controller.state = Permit.State.GRANTED;
    awaitProcessOtherThan(firstProcess);
  }

  @Test
  void cancellingWithdrawsThePermit() throws Exception {
    String requestId = client.send(new Request.Disrupt(Disruption.ofRestart(BROKER_ID)));
    awaitDetail(requestId, "region b is down");

    client.send(new Request.Cancel(requestId));
    awaitPhase(requestId, Phase.CANCELLED);

    assertThat(controller.state).isEqualTo(Permit.State.WITHDRAWN);
    assertThat(firstProcess.isAlive()).isTrue();
    assertThatThrownBy(() -> client.send(new Request.Disrupt(Disruption.ofRestart(12))))
        .hasMessage("region a has no node 12");
  }

  @ParameterizedTest
  @EnumSource(names = {"ACTIVE", "DECOMMISSIONED"})
  void cancelledRemovalRestoresTheBrokersState(Node.State initialState) throws Exception {
    controller.brokerState = initialState;
    String requestId = client.send(new Request.Disrupt(Disruption.ofRemoval(BROKER_ID)));
    awaitDetail(requestId, "region b is down");
    client.send(new Request.Cancel(requestId));
    awaitPhase(requestId, Phase.CANCELLED);
    assertThat(controller.brokerState).isEqualTo(initialState);
  }

  @Test
  void cancelledRemovalLeavesADeadBrokerDecommissioned() throws Exception {
    controller.isBrokerUp = false;
    String requestId = client.send(new Request.Disrupt(Disruption.ofRemoval(BROKER_ID)));
    awaitDetail(requestId, "region b is down");
    client.send(new Request.Cancel(requestId));
    awaitPhase(requestId, Phase.CANCELLED);
    assertThat(controller.brokerState).isEqualTo(Node.State.DECOMMISSIONED);
  }

  @Test
  void recommissionedBrokerIsNotRemoved() throws Exception {
    String requestId = client.send(new Request.Disrupt(Disruption.ofRemoval(BROKER_ID)));
    awaitDetail(requestId, "region b is down");
    controller.brokerState = Node.State.ACTIVE;
    controller.state = Permit.State.GRANTED;
    waitUntil(() -> client.readTasks(requestId).getFirst().phase().isFinal());
    assertThat(firstProcess.isAlive()).isTrue();
    assertThat(controller.state).isEqualTo(Permit.State.WITHDRAWN);
  }

  @Test
  void cancelledUpgradeDoesNotApplyToTheNextCrash() throws Exception {
    Path lib = Files.createDirectory(directory.resolve(OTHER_RELEASE));
    Files.createFile(lib.resolve("server.options"));
    String requestId = client.send(new Request.RestartAll(lib.toString()));
    client.send(new Request.Cancel(requestId));
    waitUntil(() -> client.readState().getOpenTasks().isEmpty());

    Processes.kill(List.of(firstProcess));
    // The other release has no classes, so a node that starts from it never listens.
    int peerPort = client.readRegion().brokers().getFirst().peerPort();
    waitUntil(() -> FreePorts.isListening("127.0.0.1", peerPort));
  }

  @Test
  void upgradeWithoutAPermitDoesNotKeepACrashedNodeDown() throws Exception {
    Path lib = Files.createDirectory(directory.resolve("release-without-classes"));
    Files.createFile(lib.resolve("server.options"));
    String requestId = client.send(new Request.RestartAll(lib.toString()));
    int peerPort = client.readRegion().brokers().getFirst().peerPort();

    for (int crashCount = 0; crashCount < 2; crashCount++) {
      Processes.kill(List.of(ProcessTag.findAll().get(client.getNodeTag(BROKER_ID))));
      waitUntil(() -> FreePorts.isListening("127.0.0.1", peerPort));
      assertThat(client.readState().upgradesByNodeId).isEmpty();
    }
    assertThat(client.readTasks(requestId)).allMatch(task -> task.phase() == Phase.AWAITING_PERMIT);
    // The second crash tried the requested release, which could have been the node's repair.
    assertThat(client.getLogDirectory().resolve("broker-" + BROKER_ID + ".log"))
        .content()
        .containsOnlyOnce("ClassNotFoundException");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releaseThatNeverCameUpIsRevertedAfterACancellationOrASupervisorRestart(boolean isCancelled)
      throws Exception {
    String requestId = client.send(new Request.RestartAll(createOtherRelease().toString()));
    controller.isBrokerUp = false;
    assertThat(crashBroker()).doesNotContain(OTHER_RELEASE);
    assertThat(crashBroker()).contains(OTHER_RELEASE);

    if (isCancelled) {
      client.send(new Request.Cancel(requestId));
      waitUntil(() -> client.readState().getOpenTasks().isEmpty());
    } else {
      restartSupervisor();
    }

    assertThat(crashBroker()).doesNotContain(OTHER_RELEASE);
  }

  @Test
  void releaseThatCameUpWithoutAPermitStaysAfterACancellation() throws Exception {
    String requestId = client.send(new Request.RestartAll(createOtherRelease().toString()));
    crashBroker();
    assertThat(crashBroker()).contains(OTHER_RELEASE);

    client.send(new Request.Cancel(requestId));
    waitUntil(() -> client.readState().getOpenTasks().isEmpty());
    awaitPolls();

    assertThat(crashBroker()).contains(OTHER_RELEASE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exemptPermitDoesNotApplyAnUpgradeDuringTheBackoff(boolean isWipeQueued) throws Exception {
    Path lib = Files.createDirectory(directory.resolve("release-without-classes"));
    Files.createFile(lib.resolve("server.options"));
    int peerPort = client.readRegion().brokers().getFirst().peerPort();
    Path logFile = client.getLogDirectory().resolve("broker-" + BROKER_ID + ".log");
    grantUpgradeOfDeadBroker(lib, peerPort);

    try (ServerSocket _ = new ServerSocket(peerPort, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      supervisor = new Supervisor(configFile, "a", FakeNode.class.getName());
      if (isWipeQueued) {
        client.send(new Request.Disrupt(new Disruption(BROKER_ID, false, true, false)));
      }
      waitUntil(() ->
          Files.exists(logFile)
              && Files.readAllLines(logFile).stream()
                      .filter(line -> line.contains("ClassNotFoundException"))
                      .count()
                  >= 2);
      awaitPolls();
      assertThat(controller.state).isEqualTo(Permit.State.GRANTED);
    }

    waitUntil(() -> FreePorts.isListening("127.0.0.1", peerPort));
    assertThat(client.readState().upgradesByNodeId).isEmpty();
  }

  @Test
  void upgradeDoesNotWaitForACrashingBrokerThatIsDecommissioned() throws Exception {
    Path lib = Files.createDirectory(directory.resolve("release-without-classes"));
    Files.createFile(lib.resolve("server.options"));
    int peerPort = client.readRegion().brokers().getFirst().peerPort();
    grantUpgradeOfDeadBroker(lib, peerPort);

    try (ServerSocket _ = new ServerSocket(peerPort, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      supervisor = new Supervisor(configFile, "a", FakeNode.class.getName());
      awaitDetail("upgrade", "node 1 is already restarting");
      controller.brokerState = Node.State.DECOMMISSIONED;

      awaitPhase("upgrade", Phase.RECOVERING);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pendingRollbackIsNotExecutedAfterFinalizing(boolean hasCrashed) throws Exception {
    Path lib = Files.createDirectory(directory.resolve("first-release"));
    Files.createFile(lib.resolve("server.options"));
    Files.createFile(lib.resolve("stretchlog-cli-0.1.0.jar"));
    String requestId = client.send(new Request.RestartAll(lib.toString()));
    awaitPolls();
    assertThat(client.readTasks(requestId)).noneMatch(Task::cancelRequested);
    supervisor.close();
    FinalizedDirectories.writeIdentity(dataFile.getParent(), BROKER_ID);
    if (hasCrashed) {
      Processes.kill(List.of(firstProcess));
    }

    supervisor = new Supervisor(configFile, "a", FakeNode.class.getName());
    waitUntil(() -> client.readState().getOpenTasks().isEmpty());

    assertThat(client.readTasks(requestId))
        .allMatch(task -> task.phase() == Phase.CANCELLED)
        .allMatch(task -> task.detail().contains("holds release 0.1.0"));
    int peerPort = client.readRegion().brokers().getFirst().peerPort();
    waitUntil(() -> FreePorts.isListening("127.0.0.1", peerPort));
    assertThat(client.readState().upgradesByNodeId).isEmpty();
  }

  @Test
  void supervisorAndItsSuccessorUseTheAdminPortOfTheRunningController() throws Exception {
    String originalText = Files.readString(configFile);
    try (FakeController moved = new FakeController()) {
      StateFiles.writeText(
          configFile,
          originalText.replace(
              "admin_port: " + controller.getPort(), "admin_port: " + moved.getPort()));
      client.send(new Request.SetPolicy(Policy.DEFAULT));
      // The second request is applied in a later round, which has reloaded the file.
      client.send(new Request.SetPolicy(Policy.DEFAULT));
      ProcessTag controllerTag = client.getNodeTag(11);
      ProcessHandle oldController =
          await()
              .atMost(Duration.ofMinutes(2))
              .until(() -> ProcessTag.findAll().get(controllerTag), Objects::nonNull);
      oldController.destroyForcibly();
      waitUntil(() -> moved.requestCount.get() > 0);
      int peerPort = client.readRegion().controller().peerPort();
      waitUntil(() ->
          !Processes.isRunning(oldController) && FreePorts.isListening("127.0.0.1", peerPort));

      StateFiles.writeText(configFile, originalText);
      restartSupervisor();
      moved.state = Permit.State.GRANTED;
      moved.request = new PermitRequest(BROKER_ID, false, true, "operator");
      awaitProcessOtherThan(firstProcess);
    }
  }

  @Test
  void expiredAuthorityDoesNotPreventARestart() throws Exception {
    CertifiedKey authority = CertificateGenerator.createAuthority(null, Duration.ofDays(99));
    CertificateGenerator.issueCertificate(
            authority, "node", "a", List.of("127.0.0.1"), Duration.ofDays(99))
        .write(directory.resolve("node.crt"), directory.resolve("node.key"));
    CertificateGenerator.createAuthority(null, Duration.ZERO)
        .write(directory.resolve("ca.crt"), directory.resolve("ca.key"));
    StateFiles.writeText(
        configFile,
        Files.readString(configFile)
            + "client_security: {tls: {certificate_file: node.crt, private_key_file: node.key,"
            + " client_ca_file: ca.crt}}\n");
    controller.state = Permit.State.GRANTED;
    controller.request = new PermitRequest(BROKER_ID, false, true, "rolling restart");

    waitUntil(() -> controller.state != Permit.State.GRANTED);

    assertThat(controller.state).isEqualTo(Permit.State.STOPPING);
    awaitProcessOtherThan(firstProcess);
  }

  @Test
  void replacedAdminTokenIsReadAfterARefusal() throws Exception {
    Path tokenFile = Files.writeString(directory.resolve("token"), "first");
    Files.writeString(configFile, "admin_token_file: token\n", StandardOpenOption.APPEND);
    restartSupervisor();
    Files.writeString(tokenFile, "second");
    controller.token = AdminTokens.deriveSchedulerToken("second", "a");
    controller.state = Permit.State.GRANTED;
    controller.request = new PermitRequest(BROKER_ID, false, true, "operator");
    awaitProcessOtherThan(firstProcess);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryThatHoldsMoreThanItsNodeIsNotWiped(boolean isOtherNode) throws Exception {
    Files.writeString(dataFile, "token");
    String text = Files.readString(configFile);
    Files.writeString(
        configFile,
        isOtherNode
            ? text.replaceFirst("data_directory: c", "data_directory: b/c")
            : text + "admin_token_file: b/data\n");
    restartSupervisor();
    assertThatThrownBy(
            () -> client.send(new Request.Disrupt(new Disruption(BROKER_ID, false, true, false))))
        .hasMessageContaining("which a replacement of its disk would delete");
  }

  @Test
  void addedBrokerKeepsItsDirectoryWhenTheControllerGetsAnother() throws Exception {
    client.send(new Request.AddBroker(2));
    Path expected = client.readRegion().brokers().getLast().dataDirectory();
    Files.writeString(
        configFile,
        Files.readString(configFile).replaceFirst("data_directory: c", "data_directory: disk/c"));
    assertThat(
            new SupervisorClient(ConfigFile.read(configFile), "a")
                .readRegion()
                .brokers()
                .getLast()
                .dataDirectory())
        .isEqualTo(expected);
  }

  @Test
  void wipeLeavesTheFileSystemsOwnDirectory() throws Exception {
    Path lostAndFound =
        Files.createDirectory(
            dataFile.resolveSibling("lost+found"), PosixFilePermissions.asFileAttribute(Set.of()));
    controller.state = Permit.State.GRANTED;
    awaitPhase(
        client.send(new Request.Disrupt(new Disruption(BROKER_ID, false, true, false))),
        Phase.RECOVERING);
    assertThat(dataFile).doesNotExist();
    assertThat(lostAndFound).exists();
  }

  @Test
  void restartIsExecutedAlthoughAFinishedTaskHadItsPermitId() throws Exception {
    controller.state = Permit.State.GRANTED;
    controller.request = new PermitRequest(BROKER_ID, false, true, "operator");
    ProcessHandle secondProcess = awaitProcessOtherThan(firstProcess);
    controller.state = Permit.State.RELEASED;
    waitUntil(() -> client.readState().getOpenTasks().isEmpty());
    controller.state = Permit.State.GRANTED;
    awaitProcessOtherThan(secondProcess);
  }

  @Test
  void brokerBehindALoadBalancerKeepsItsClientPort() throws Exception {
    Files.writeString(
        configFile,
        Files.readString(configFile)
            .replace("client_port: 1", "client_port: 1, client_host: proxy.invalid"));
    restartSupervisor();
    BrokerConfig before = client.readRegion().brokers().getFirst();
    controller.state = Permit.State.GRANTED;
    awaitPhase(
        client.send(new Request.Disrupt(new Disruption(BROKER_ID, true, false, false))),
        Phase.RECOVERING);
    BrokerConfig after = client.readRegion().brokers().getFirst();
    assertThat(after.clientPort()).isEqualTo(before.clientPort());
    assertThat(after.peerPort()).isNotEqualTo(before.peerPort());
  }

  @Test
  void taskBehindAHungRecoveryAsksForItsOwnPermit() throws Exception {
    controller.state = Permit.State.GRANTED;
    String firstId = client.send(new Request.Disrupt(Disruption.ofRestart(BROKER_ID)));
    ProcessHandle successor = awaitProcessOtherThan(firstProcess);
    awaitPhase(firstId, Phase.RECOVERING);
    controller.state = Permit.State.RECOVERING;
    int peerPort = client.readRegion().brokers().getFirst().peerPort();
    waitUntil(() -> FreePorts.isListening("127.0.0.1", peerPort));
    Processes.setPaused(successor, true);

    client.send(new Request.Disrupt(new Disruption(BROKER_ID, false, true, false)));
    waitUntil(() -> controller.request.wipesDisk());
    controller.state = Permit.State.WITHDRAWN;
    awaitPhase(firstId, Phase.CANCELLED);
  }

  @Test
  void restartsWithoutAskingWhenToldToIgnorePermits() throws Exception {
    client.send(new Request.SetPolicy(new Policy(true, null)));

    awaitPhase(client.send(new Request.Disrupt(Disruption.ofRestart(BROKER_ID))), Phase.COMPLETED);

    assertThat(firstProcess.isAlive()).isFalse();
    assertThat(controller.request).isNull();
  }

  @Test
  void churnDependsOnlyOnItsSeed() throws Exception {
    List<NodeConfig> nodes = client.readRegion().getNodes();
    Function<Policy.Churn, List<Disruption>> draw =
        churn ->
            IntStream.range(0, 50).mapToObj(step -> churn.drawDisruption(step, nodes)).toList();

    assertThat(draw.apply(new Policy.Churn(1, 0, true)))
        .isEqualTo(draw.apply(new Policy.Churn(1, 9, true)))
        .isNotEqualTo(draw.apply(new Policy.Churn(2, 0, true)))
        .anyMatch(Disruption::wipesDisk);
    assertThat(draw.apply(new Policy.Churn(1, 0, false))).noneMatch(Disruption::wipesDisk);
    assertThat(draw.apply(new Policy(true, new Policy.Churn(1, 0, true)).getEffectiveChurn()))
        .noneMatch(Disruption::wipesDisk);
  }

  /** Leaves the supervisor closed. */
  private void grantUpgradeOfDeadBroker(Path lib, int peerPort) throws Exception {
    supervisor.close();
    Processes.kill(List.of(firstProcess));
    new StateStore(SupervisorFiles.open(ConfigFile.read(configFile), "a"), configFile)
        .update(
            state -> state.addTask("upgrade", Disruption.ofRestart(BROKER_ID), 0, lib.toString()));
    controller.state = Permit.State.GRANTED;
    controller.isExempt = true;
    controller.isBrokerUp = false;
    waitUntil(() -> FreePorts.isFree("127.0.0.1", peerPort));
  }

  /** Returns a lib directory whose only jar refers to the class path of this test. */
  private Path createOtherRelease() throws IOException {
    Path lib = Files.createDirectory(directory.resolve(OTHER_RELEASE));
    Files.createFile(lib.resolve("server.options"));
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toUri().toString())
            .collect(Collectors.joining(" "));
    manifest.getMainAttributes().putValue("Class-Path", classPath);
    new JarOutputStream(Files.newOutputStream(lib.resolve("classes.jar")), manifest).close();
    return lib;
  }

  /** Kills the broker, and returns the command line of its successor once that listens. */
  private String crashBroker() throws Exception {
    int peerPort = client.readRegion().brokers().getFirst().peerPort();
    ProcessHandle previous = awaitProcessOtherThan(null);
    Processes.kill(List.of(previous));
    ProcessHandle successor = awaitProcessOtherThan(previous);
    waitUntil(() -> FreePorts.isListening("127.0.0.1", peerPort));
    return successor.info().commandLine().orElseThrow();
  }
}
