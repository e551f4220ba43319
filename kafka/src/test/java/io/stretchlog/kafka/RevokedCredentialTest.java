package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.security.ScramCredentials;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.config.ClientSecurityConfig;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramCredentialUtils;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that has waited does not run under a credential that was deleted meanwhile. */
class RevokedCredentialTest {
  private static final String KEY = ScramCredentials.formatKey("ann", ScramMechanism.SCRAM_SHA_256);

  @AutoClose private TestBroker broker;
  @AutoClose private RawClient client;

  private void logIn(int clientLoopCount) throws Exception {
    broker =
        new TestBroker(config ->
            config
                .withTuning(Tuning.DEFAULTS.with(Settings.BROKER_CLIENT_LOOPS, clientLoopCount))
                .withClientSecurity(
                    new ClientSecurityConfig(null, true, null, List.of("User:ann"))));
    String credential =
        ScramCredentialUtils.credentialToString(
            new ScramFormatter(ScramMechanism.SCRAM_SHA_256).generateCredential("secret", 4096));
    broker.runOnLoop(
        () -> broker.controller.updateSettings(Map.of(KEY, credential), List.of(), _ -> {}));
    client = broker.connect();
    client.loginWithScram("ann", "secret");
  }

  private void deleteCredential() {
    broker.runOnLoop(() -> broker.controller.updateSettings(Map.of(), List.of(KEY), _ -> {}));
  }

  @ParameterizedTest
  @CsvSource({"0, -1", "0, 0", "1, -1"})
  void writesThatWaitedForTheLeaseAreDropped(int clientLoopCount, short acks) throws Exception {
    logIn(clientLoopCount);
    long groupId = broker.createTopic("t", 1).getGroupId(0);
    long requestCount = getRequestCount();
    broker.runOnLoop(() -> broker.controller.setHoldsLease(false));
    for (int index = 0; index < 2; index++) {
      var write = RawClient.createProduce("t", 0, RawClient.createBatch(1));
      client.sendRequest(write.setAcks(acks).setTimeoutMs(600_000), RawClient.PRODUCE_VERSION);
    }
    TestBroker.waitOutsideLoop(() -> getRequestCount() == requestCount + 2);
    deleteCredential();
    broker.runOnLoop(() -> broker.controller.setHoldsLease(true));

    assertThat(client.isClosedByBroker()).isTrue();
    assertThat(broker.callOnLoop(() -> broker.partitions.getEndOffset(groupId))).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void deletedAdministratorCannotRestoreItsLogin(int clientLoopCount) throws Exception {
    logIn(clientLoopCount);
    broker.runOnLoop(() -> broker.controller.holdsRefreshes = true);
    var upsertion =
        new ScramCredentialUpsertion()
            .setName("ann")
            .setMechanism(ScramMechanism.SCRAM_SHA_256.type())
            .setIterations(4096)
            .setSalt(new byte[8])
            .setSaltedPassword(new byte[32]);
    client.sendRequest(
        new AlterUserScramCredentialsRequestData().setUpsertions(List.of(upsertion)), 0);
    broker.waitUntil(() -> !broker.controller.heldRefreshes.isEmpty());
    deleteCredential();
    broker.runOnLoop(
        () -> broker.controller.heldRefreshes.getFirst().accept(ControllerResult.SUCCESS));

    assertThat(client.isClosedByBroker()).isTrue();
    assertThat(broker.callOnLoop(broker.controller::getImage).getSettings()).doesNotContainKey(KEY);
  }

  private long getRequestCount() {
    return broker.callOnLoop(broker.service::getStats).listener().requestCount();
  }

  @Test
  void repeatedDeletionFindsNoUserOnlyOnceAllBrokersKnow() throws Exception {
    logIn(0);
    var deletion =
        new ScramCredentialDeletion()
            .setName("bob")
            .setMechanism(ScramMechanism.SCRAM_SHA_256.type());
    var request = new AlterUserScramCredentialsRequestData().setDeletions(List.of(deletion));
    Supplier<Errors> delete =
        () ->
            Errors.forCode(
                client
                    .<AlterUserScramCredentialsResponseData>exchange(request, 0)
                    .results()
                    .getFirst()
                    .errorCode());

    broker.controller.settingsConfirmation = new ControllerResult(ControllerError.UNAVAILABLE, "");
    assertThat(delete.get()).isEqualTo(Errors.REQUEST_TIMED_OUT);
    broker.controller.settingsConfirmation = ControllerResult.SUCCESS;
    assertThat(delete.get()).isEqualTo(Errors.RESOURCE_NOT_FOUND);
  }
}
