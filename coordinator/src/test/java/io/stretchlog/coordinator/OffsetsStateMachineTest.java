package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.stretchlog.coordinator.proto.MemberRecord;
import io.stretchlog.coordinator.proto.MemberState;
import io.stretchlog.coordinator.proto.OffsetsCommand;
import io.stretchlog.coordinator.proto.OffsetsRecord;
import io.stretchlog.coordinator.proto.OffsetsSnapshot;
import io.stretchlog.coordinator.proto.TransactionCommand;
import io.stretchlog.metadata.config.Tuning;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The replicated key-value state of an offsets shard. */
class OffsetsStateMachineTest {
  private final OffsetsStateMachine state =
      new OffsetsStateMachine(1, null, StateQuota.Quotas.readFrom(Tuning.DEFAULTS), () -> 0);

  @Test
  void transactionCommandsKeepTheVersionAndSurviveASnapshot() {
    TransactionCommand.Builder init = TransactionCommand.newBuilder().setTransactionalId("id");
    init.getInitBuilder().setNewProducerId(1_024);
    state.apply(1, OffsetsCommand.newBuilder().setTransaction(init).build().toByteArray());
    var quotas = StateQuota.Quotas.readFrom(Tuning.DEFAULTS);
    var copy = new OffsetsStateMachine(1, null, quotas, () -> 0);

    copy.restoreSnapshot(1, state.takeSnapshot());

    assertThat(copy.getVersion()).isZero();
    assertThat(copy.getTransactions().findRecord("id").getProducerId()).isEqualTo(1_024);
    assertThat(quotas.transactionalIds().getUsage().getUsedBytes()).isPositive();
    copy.restoreSnapshot(2, new OffsetsStateMachine(1, null, quotas, () -> 0).takeSnapshot());
    assertThat(copy.getTransactions().getRecords()).isEmpty();
    assertThat(quotas.transactionalIds().getUsage().getUsedBytes()).isZero();
  }

  @Test
  void keepsTheLatestValuesInTheOrderOfTheirLastWrites() {
    apply(0, put("a", "1"), put("b", "1"), put("c", "1"));
    apply(
        1, put("a", "2"), OffsetsRecord.newBuilder().setKey(ByteString.copyFromUtf8("b")).build());
    assertThat(state.getRecords()).containsExactly(put("c", "1"), put("a", "2"));
  }

  @Test
  void commandThatFollowsALostOneTakesNoEffect() {
    assertThat(apply(0, put("a", "1"))).isEqualTo(1);
    assertThat(apply(2, put("a", "3"))).isEqualTo(OffsetsStateMachine.REJECTED);
    assertThat(state.getRecords()).containsExactly(put("a", "1"));
  }

  @Test
  void snapshotReplacesTheWholeState() {
    MemberRecord member =
        MemberRecord.newBuilder()
            .setGroupId("g")
            .setMemberId("m")
            .setState(MemberState.MEMBER_STATE_PRESENT)
            .setRegion("b")
            .build();
    state.apply(
        1,
        OffsetsCommand.newBuilder()
            .addRecords(put("a", ""))
            .addMembers(member)
            .build()
            .toByteArray());
    byte[] snapshot = state.takeSnapshot();
    apply(1, put("b", "1"));

    state.installSnapshot(0, 1, snapshot);

    assertThat(state.getVersion()).isEqualTo(1);
    assertThat(state.getRecords()).containsExactly(put("a", ""));
    assertThat(state.getMembers()).containsExactly(member);
  }

  @Test
  void refusesASnapshotOfAnUnknownFormat() {
    byte[] snapshot = OffsetsSnapshot.newBuilder().setFormatVersion(9).build().toByteArray();
    assertThatThrownBy(() -> state.restoreSnapshot(1, snapshot))
        .hasMessageContaining("format version 9");
  }

  private long apply(long baseVersion, OffsetsRecord... records) {
    return state.apply(
        baseVersion + 1,
        OffsetsCommand.newBuilder()
            .setBaseVersion(baseVersion)
            .addAllRecords(List.of(records))
            .build()
            .toByteArray());
  }

  private static OffsetsRecord put(String key, String value) {
    return OffsetsRecord.newBuilder()
        .setKey(ByteString.copyFromUtf8(key))
        .setValue(ByteString.copyFromUtf8(value))
        .build();
  }
}
