package io.stretchlog.controller.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stretchlog.controller.audit.AuditTrail;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataListener;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.replication.api.StateMachine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the controller group. It only applies deltas: every decision is made by
 * the leader, so controllers of different versions cannot diverge.
 */
public final class MetadataStateMachine implements StateMachine, MetadataSource {
  /** The result of an entry that was applied. */
  static final long APPLIED = 1;

  /** The result of an entry that was computed from an entry that was never applied. */
  static final long REJECTED = 0;

  private static final int MAX_RECENT_DELTA_BYTES = 1 << 20;

  /** Observes leadership, from inside the replication host's apply loop. */
  public interface LeadershipListener {
    void onLeadershipGained(long term);

    void onLeadershipLost();
  }

  private final LeadershipListener leadershipListener;
  private final List<MetadataListener> listeners = new ArrayList<>();

  /** The latest deltas, by base version. */
  private final TreeMap<Long, ByteString> recentDeltas = new TreeMap<>();

  private final AuditTrail auditTrail = new AuditTrail();

  private long recentDeltaBytes;
  private volatile MetadataImage image = MetadataImage.EMPTY;
  private long lastEntryId;
  private @Nullable ByteString cachedSnapshot;

  public MetadataStateMachine(LeadershipListener leadershipListener) {
    this.leadershipListener = leadershipListener;
  }

  /** May be called on any thread. */
  @Override
  public MetadataImage getImage() {
    return image;
  }

  @Override
  public void addListener(MetadataListener listener) {
    listeners.add(listener);
  }

  /** Returns what brings an image of {@code version} up to date: deltas, a snapshot, or nothing. */
  public Wire.DeltaList getDeltasAfter(long version) {
    Wire.DeltaList.Builder deltas = Wire.DeltaList.newBuilder();
    if (version > 0 && recentDeltas.containsKey(version)) {
      deltas.addAllDeltas(recentDeltas.tailMap(version).values());
    } else if (version < image.getVersion()) {
      deltas.addDeltas(getSnapshot());
    }
    return deltas.build();
  }

  public AuditTrail getAuditTrail() {
    return auditTrail;
  }

  long getLastEntryId() {
    return lastEntryId;
  }

  @Override
  public long apply(long index, byte[] command) {
    Wire.ControllerEntry entry = parseEntry(index, command);
    if (entry.getBaseEntryId() != lastEntryId) {
      return REJECTED;
    }
    auditTrail.appendEvents(entry.getEventsList(), image.getFeatureLevel());
    if (entry.getDelta().isEmpty()) {
      lastEntryId = entry.getEntryId();
      return APPLIED;
    }
    MetadataDelta delta = MetadataCodec.decodeDelta(entry.getDelta());
    recentDeltas.put(delta.baseVersion(), entry.getDelta());
    recentDeltaBytes += entry.getDelta().size();
    while (recentDeltaBytes > MAX_RECENT_DELTA_BYTES && recentDeltas.size() > 1) {
      recentDeltaBytes -= recentDeltas.pollFirstEntry().getValue().size();
    }
    advanceImage(entry.getEntryId(), delta);
    return APPLIED;
  }

  @Override
  public void checkCommand(byte[] command) throws IOException {
    Wire.ControllerEntry.parseFrom(command);
  }

  @Override
  public void checkSnapshot(byte[] snapshot) throws IOException {
    checkCommand(snapshot);
  }

  @Override
  public byte[] takeSnapshot() {
    return auditTrail
        .addToSnapshot(Wire.ControllerEntry.newBuilder())
        .setEntryId(lastEntryId)
        .setDelta(getSnapshot())
        .build()
        .toByteArray();
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    installSnapshot(0, index, snapshot);
  }

  @Override
  public void installSnapshot(long appliedIndex, long snapshotIndex, byte[] snapshot) {
    Wire.ControllerEntry entry = parseEntry(snapshotIndex, snapshot);
    auditTrail.restoreSnapshot(entry);
    recentDeltas.clear();
    recentDeltaBytes = 0;
    MetadataDelta delta = MetadataCodec.decodeDelta(entry.getDelta());
    advanceImage(
        entry.getEntryId(),
        image.getVersion() == 0
            ? delta
            : MetadataDelta.between(image, MetadataImage.EMPTY.apply(delta)));
  }

  @Override
  public void onLeadershipGained(long term) {
    leadershipListener.onLeadershipGained(term);
  }

  @Override
  public void onLeadershipLost() {
    leadershipListener.onLeadershipLost();
  }

  private ByteString getSnapshot() {
    if (cachedSnapshot == null) {
      cachedSnapshot = MetadataCodec.encodeSnapshot(image);
    }
    return cachedSnapshot;
  }

  private void advanceImage(long entryId, MetadataDelta delta) {
    MetadataImage previous = image;
    image = previous.apply(delta);
    lastEntryId = entryId;
    cachedSnapshot = null;
    listeners.forEach(listener -> listener.onImageChanged(previous, image, delta));
  }

  private static Wire.ControllerEntry parseEntry(long index, byte[] bytes) {
    try {
      return Wire.ControllerEntry.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("malformed controller entry at index " + index, e);
    }
  }
}
