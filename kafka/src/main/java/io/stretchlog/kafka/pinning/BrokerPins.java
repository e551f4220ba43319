package io.stretchlog.kafka.pinning;

import io.stretchlog.kafka.api.ClientSoftware.Library;
import io.stretchlog.kafka.pinning.proto.PinUpdate;
import io.stretchlog.kafka.pinning.proto.RelayedPins;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The last known pins of one broker, which outlast its session until their lease expires.
 * Thread-safe.
 */
public final class BrokerPins {
  /** Exceeds {@link LocalPins#MAX_ABSENCE_NANOS} by the time to open a session after a pause. */
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A broker that has closed its session and lives on reports its mode again within this time. */
  private static final long SESSION_REOPENING_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Set<Long> clientKeys = new HashSet<>();

  /** The keys for which a connection of unknown kind was directed to this broker. */
  private final Set<Long> ambiguousKeys = new HashSet<>();

  private PinUpdate.Mode mode = PinUpdate.Mode.SERVING;
  private long updateNanos;
  private long expiryNanos;
  private boolean isRelayed;

  /** Whether this broker was absent when the session ended, and may have missed updates. */
  private boolean isStale;

  /** Set if the broker was serving when it closed its session, and has sent no update since. */
  private @Nullable Long sessionCloseNanos;

  public BrokerPins(long nowNanos) {
    expiryNanos = nowNanos + LEASE_NANOS;
  }

  /** Creates the copy of another broker's copy, which was received at {@code nowNanos}. */
  BrokerPins(RelayedPins relayed, long nowNanos) {
    isRelayed = true;
    clientKeys.addAll(relayed.getKeysList());
    mode = relayed.getMode();
    updateNanos = nowNanos - relayed.getUpdateAgeNanos();
    expiryNanos = nowNanos + relayed.getRemainingLeaseNanos();
  }

  /** Returns the pins of broker {@code nodeId}, or null if their lease or that broker has ended. */
  synchronized @Nullable RelayedPins encodeForRelay(int nodeId, long nowNanos) {
    if (isExpired(nowNanos) || mode == PinUpdate.Mode.DRAINING) {
      return null;
    }
    return RelayedPins.newBuilder()
        .setNodeId(nodeId)
        .setMode(mode)
        .addAllKeys(clientKeys)
        .setRemainingLeaseNanos(expiryNanos - nowNanos)
        .setUpdateAgeNanos(nowNanos - updateNanos)
        .build();
  }

  /**
   * Returns whether {@code copy} replaces these pins. It replaces their broker's own update only if
   * that is stale.
   */
  synchronized boolean isSupersededBy(RelayedPins copy, long nowNanos) {
    return isStale || (isRelayed && nowNanos - updateNanos >= copy.getUpdateAgeNanos());
  }

  synchronized void markStale() {
    isStale = true;
  }

  /** Assumes that the broker has renewed its lease at {@code nowNanos}. */
  synchronized void assumeRenewal(long nowNanos) {
    expiryNanos = nowNanos + LEASE_NANOS;
  }

  /** Applies {@code update}, which was received at {@code nowNanos}. */
  public synchronized void applyUpdate(PinUpdate update, long nowNanos) {
    if (update.getIsSnapshot()) {
      clientKeys.clear();
      ambiguousKeys.clear();
    }
    update.getRemovedKeysList().forEach(clientKeys::remove);
    update.getRemovedKeysList().forEach(ambiguousKeys::remove);
    clientKeys.addAll(update.getAddedKeysList());
    if (update.getRenewsLease()) {
      expiryNanos = nowNanos + LEASE_NANOS;
    }
    isRelayed = false;
    isStale = false;
    mode = update.getMode();
    updateNanos = nowNanos;
    sessionCloseNanos = null;
  }

  /** Records that the broker has closed its session, as its exit does. */
  synchronized void recordSessionClose(long nowNanos) {
    if (mode == PinUpdate.Mode.SERVING) {
      mode = PinUpdate.Mode.HANDING_OVER;
      sessionCloseNanos = nowNanos;
    }
  }

  /** Returns whether a client with {@code library} must get this broker as its gateway. */
  synchronized boolean keepsPartitions(Library library, long nowNanos) {
    boolean mayHaveConnections =
        mode == PinUpdate.Mode.DISCONNECTING
            || (sessionCloseNanos != null
                && nowNanos - sessionCloseNanos < SESSION_REOPENING_NANOS);
    return mode == PinUpdate.Mode.SERVING || (library == Library.LIBRDKAFKA && mayHaveConnections);
  }

  synchronized PinUpdate.Mode getMode() {
    return mode;
  }

  synchronized long getUpdateNanos() {
    return updateNanos;
  }

  synchronized long getExpiryNanos() {
    return expiryNanos;
  }

  synchronized boolean isExpired(long nowNanos) {
    return nowNanos - expiryNanos >= 0;
  }

  synchronized boolean hasKey(long clientKey) {
    return clientKeys.contains(clientKey);
  }

  synchronized void addAmbiguousKey(long clientKey) {
    ambiguousKeys.add(clientKey);
  }

  synchronized boolean hasAmbiguousKey(long clientKey) {
    return ambiguousKeys.contains(clientKey);
  }
}
