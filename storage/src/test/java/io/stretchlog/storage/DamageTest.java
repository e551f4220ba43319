package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.raft.Entry;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.disk.AtomicFiles;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that has lost durable WAL or checkpoint data never keeps its disk id. */
class DamageTest {
  private static final int ENTRY_COUNT = 10;
  private static final int CHECKPOINTED_COUNT = 4;
  private static final int FRAME_BYTES = 4096;

  private final TestNode node = new TestNode(1);
  private SimulatedDisk original;
  private long diskId;

  @BeforeEach
  void writeOneFramePerEntry() throws IOException {
    node.open();
    diskId = node.storage.getIdentity().diskId();
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      node.wal.appendEntry(1, new Entry(index, 1, Entry.Type.COMMAND, null, createPayload(index)));
      node.flush();
      if (index == CHECKPOINTED_COUNT) {
        node.openGroups.put(1L, new GroupState(1, null, index, new byte[] {1}, List.of(), index));
        node.awaitCompletion(node.storage::checkpoint);
      }
    }
    original = node.disk.copy();
  }

  @Test
  void detectsBitFlipInEveryWalSectorIncludingLastWrite() throws IOException {
    Random random = new Random(1);
    for (int sector = 8 * CHECKPOINTED_COUNT; sector < 8 * ENTRY_COUNT; sector++) {
      node.disk.restore(original);
      node.disk.flipBit("wal/0.wal", sector * 4096L + random.nextInt(4096));

      Recovery recovery = node.open();

      assertDamageHandledOnce(recovery);
      assertThat(recovery.groups().get(1L).entries()).hasSize(sector / 8 - CHECKPOINTED_COUNT);
    }
  }

  @Test
  void ignoresBitFlipInCheckpointedOrUnusedWalSpace() throws IOException {
    node.disk.restore(original);
    node.disk.flipBit("wal/0.wal", 3);
    node.disk.flipBit("wal/0.wal", 8L * FRAME_BYTES * ENTRY_COUNT + 3);

    Recovery recovery = node.open();

    assertThat(recovery.damaged()).isFalse();
    assertThat(recovery.endPosition()).isEqualTo(ENTRY_COUNT);
  }

  @Test
  void detectsBitFlipInEveryCheckpointSector() throws IOException {
    for (long position = 0; position < original.getSize("checkpoint"); position += 512) {
      node.disk.restore(original);
      node.disk.flipBit("checkpoint", 8 * position + 200);

      assertDamageHandledOnce(node.open());
    }
  }

  @Test
  void unreadableWalBlockCostsTheDiskIdOnlyWhereItCanHideAFrame() throws IOException {
    for (int block = 0; block < ENTRY_COUNT + 3; block++) {
      node.disk.restore(original);
      node.disk.makeBlockUnreadable("wal/0.wal", (long) block * FRAME_BYTES);

      Recovery recovery = node.open();

      if (block >= CHECKPOINTED_COUNT && block <= ENTRY_COUNT) {
        assertThat(recovery.groups().get(1L).entries()).hasSize(block - CHECKPOINTED_COUNT);
        assertDamageHandledOnce(recovery);
      } else {
        assertThat(recovery.damaged()).isFalse();
        assertThat(recovery.endPosition()).isEqualTo(ENTRY_COUNT);
      }
    }
  }

  @Test
  void detectsUnreadableBlockThatHoldsTheOnlyFrameOfAWalFile() throws IOException {
    node.restartAfterPowerLoss();
    node.wal.saveHardState(1, 2, null);
    node.flush();
    node.disk.losePower();
    node.disk.makeBlockUnreadable("wal/1.wal", 0);

    assertDamageHandledOnce(node.open());
  }

  @Test
  void detectsEveryUnreadableCheckpointBlock() throws IOException {
    for (long position = 0; position < original.getSize("checkpoint"); position += FRAME_BYTES) {
      node.disk.restore(original);
      node.disk.makeBlockUnreadable("checkpoint", position);
      assertDamageHandledOnce(node.open());
    }
  }

  @Test
  void readsTheSecondCopyOfAnUnreadableIdentity() throws IOException {
    node.disk.restore(original);
    node.disk.makeBlockUnreadable("identity", 0);

    assertThat(DataDirectory.readIdentity(node.disk).diskId()).isEqualTo(diskId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsLossOfTheLastWalFile(boolean isInodeDamaged) throws IOException {
    node.disk.restore(original);
    if (isInodeDamaged) {
      node.disk.damagedPaths.add("wal/0.wal");
    } else {
      node.disk.delete("wal/0.wal");
    }

    assertDamageHandledOnce(node.open());
  }

  @Test
  void detectsMissingCheckpointFile() throws IOException {
    node.disk.restore(original);
    node.disk.delete("checkpoint");

    assertDamageHandledOnce(node.open());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsMissingSmallFile(boolean isFromEarlierRelease) throws IOException {
    if (isFromEarlierRelease) {
      AtomicFiles.replace(node.disk, "value.state", List.of(new byte[1]).iterator());
      node.restartAfterPowerLoss();
    } else {
      node.awaitCompletion(done -> node.storage.getSmallFiles().write("value", new byte[1], done));
    }
    node.disk.losePower();
    node.disk.delete("value.state");

    assertDamageHandledOnce(node.open());
  }

  @Test
  void neverKeepsDiskIdWhenPowerFailsDuringRepair() throws IOException {
    for (int operationCount = 0; operationCount < 30; operationCount++) {
      node.disk.restore(original);
      node.disk.flipBit("wal/0.wal", 8L * FRAME_BYTES * 7);
      node.disk.crashAfterOperations(operationCount);
      try {
        node.open();
      } catch (IOException e) {
        assertThat(node.disk.hasCrashed()).isTrue();
      }

      Recovery recovery = node.restartAfterPowerLoss();

      assertThat(node.storage.getIdentity().diskId()).isNotEqualTo(diskId);
      assertThat(recovery.groups().get(1L).entries()).hasSize(7 - CHECKPOINTED_COUNT);
    }
  }

  @Test
  void survivesBitFlipInIdentityFile() throws IOException {
    node.disk.restore(original);
    node.disk.flipBit("identity", 200);
    assertThat(DataDirectory.readIdentity(node.disk).diskId()).isEqualTo(diskId);

    node.disk.flipBit("identity", 8L * FRAME_BYTES + 200);
    assertThatThrownBy(node::open).hasMessageContaining("corrupt identity file");
  }

  @Test
  void returnsOnlyCorrectBatchesAfterRandomBitFlips() throws IOException {
    for (int seed = 0; seed < 140; seed++) {
      CrashWorkload workload = new CrashWorkload(seed);
      workload.recover();
      workload.run(500);
      TestNode damagedNode = workload.node;
      long previousDiskId = damagedNode.storage.getIdentity().diskId();
      long acknowledgedPosition = damagedNode.durablePosition;
      damagedNode.disk.losePower();
      damagedNode.disk.flipRandomBit(
          List.of("wal/", "checkpoint", "segments/", "extents/").get(seed % 4));

      Recovery recovery = damagedNode.open();

      if (damagedNode.storage.getIdentity().diskId() == previousDiskId) {
        assertThat(recovery.endPosition()).isGreaterThanOrEqualTo(acknowledgedPosition);
      }
      damagedNode.storage.getSegments().getLogIds().forEach(workload::readAndVerifyBatches);
      assertThat(damagedNode.failures).isEmpty();
    }
  }

  private void assertDamageHandledOnce(Recovery recovery) throws IOException {
    long newDiskId = node.storage.getIdentity().diskId();
    assertThat(recovery.damaged()).isTrue();
    assertThat(newDiskId).isNotEqualTo(diskId);
    for (GroupState state : recovery.groups().values()) {
      assertThat(state.entries())
          .allSatisfy(entry -> assertThat(entry.payload()).isEqualTo(createPayload(entry.index())));
    }
    long position = node.wal.putNodeValue("key", new byte[] {1});
    node.flush();

    Recovery second = node.restartAfterPowerLoss();
    assertThat(second.damaged()).isFalse();
    assertThat(second.endPosition()).isEqualTo(position);
    assertThat(second.groups()).hasSameSizeAs(recovery.groups());
    assertThat(node.storage.getIdentity().diskId()).isEqualTo(newDiskId);
  }

  private static byte[] createPayload(long index) {
    return TestBatches.create(1, index, 1000, index);
  }
}
