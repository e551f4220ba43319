package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.raft.Entry;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.Recovery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * After any damage to the WAL or checkpoint, a disk has a new disk id or every entry up to the WAL
 * position that it reports. A lost end looks like a torn write; peers detect it by that position.
 */
public final class WalFuzzer {
  private static final int ENTRY_COUNT = 12;
  private static final int CHECKPOINT_INDEX = 3;

  private WalFuzzer() {}

  public static List<byte[]> createSeeds() {
    return DiskEdits.createSeeds();
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    TestNode node = new TestNode(1);
    node.open();
    long diskId = node.storage.getIdentity().diskId();
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      node.wal.appendEntry(1, new Entry(index, 1, Entry.Type.COMMAND, null, createPayload(index)));
      node.flush();
      if (index == CHECKPOINT_INDEX) {
        node.openGroups.put(1L, new GroupState(1, null, index, new byte[] {1}, List.of(), index));
        node.awaitCompletion(node.storage::checkpoint);
      }
    }
    node.disk.losePower();
    List<String> paths = new ArrayList<>(node.disk.getPaths("wal/"));
    paths.add("checkpoint");
    DiskEdits.applyEdits(node.disk, paths, input);

    Recovery recovery = node.open();
    GroupState state = recovery.groups().get(1L);
    List<Entry> entries = state == null ? List.of() : state.entries();
    for (Entry entry : entries) {
      assertThat(entry.payload()).isEqualTo(createPayload(entry.index()));
    }
    if (node.storage.getIdentity().diskId() == diskId) {
      assertThat(entries)
          .hasSize(
              (int) recovery.endPosition() - (state == null ? 0 : (int) state.snapshotIndex()));
    }
    long position = node.wal.putNodeValue("after", new byte[1]);
    node.flush();
    assertThat(node.failures).isEmpty();
    assertThat(node.restartAfterPowerLoss().endPosition()).isEqualTo(position);
  }

  private static byte[] createPayload(long index) {
    return TestBatches.create(1, index, (int) index * 500, index);
  }
}
