package io.stretchlog.replication.forwarding;

import io.stretchlog.raft.Entry;
import io.stretchlog.raft.Message.Append;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.replication.api.ReplicationStats;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a command by its CRC on the way back to the gateway that forwarded it, so that each byte
 * crosses the WAN twice instead of three times.
 */
public final class PayloadReferences {
  private PayloadReferences() {}

  /** Replaces the commands of {@code receiverNodeId} above {@code lastUnreferencedIndex}. */
  public static Append insert(Append append, int receiverNodeId, long lastUnreferencedIndex) {
    List<Entry> entries = null;
    for (int i = 0; i < append.entries().size(); i++) {
      Entry entry = append.entries().get(i);
      ProposalId id = entry.proposalId();
      if (id != null
          && entry.index() > lastUnreferencedIndex
          && OriginTable.getNodeId(id.origin()) == receiverNodeId) {
        entries = entries == null ? new ArrayList<>(append.entries()) : entries;
        byte[] checksum = computeChecksum(entry.payload());
        entries.set(i, new Entry(entry.index(), entry.term(), Entry.Type.REFERENCE, id, checksum));
      }
    }
    return entries == null ? append : append.withEntries(entries);
  }

  /** Returns {@code append} with its commands restored, or null if one is no longer held. */
  public static @Nullable Append resolve(
      Append append, Function<ProposalId, byte @Nullable []> findCommand, ReplicationStats stats) {
    List<Entry> entries = null;
    for (int i = 0; i < append.entries().size(); i++) {
      Entry entry = append.entries().get(i);
      if (entry.type() != Entry.Type.REFERENCE) {
        continue;
      }
      ProposalId id = entry.proposalId();
      byte[] command = id == null ? null : findCommand.apply(id);
      if (command == null || !Arrays.equals(computeChecksum(command), entry.payload())) {
        stats.referenceMissCount++;
        return null;
      }
      stats.referenceCount++;
      entries = entries == null ? new ArrayList<>(append.entries()) : entries;
      entries.set(i, new Entry(entry.index(), entry.term(), Entry.Type.COMMAND, id, command));
    }
    return entries == null ? append : append.withEntries(entries);
  }

  private static byte[] computeChecksum(byte[] command) {
    CRC32C crc = new CRC32C();
    crc.update(command);
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array();
  }
}
