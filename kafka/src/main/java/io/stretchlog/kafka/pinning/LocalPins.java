package io.stretchlog.kafka.pinning;

import io.stretchlog.health.HealthView;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.kafka.pinning.proto.PinUpdate;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.MutableInteger;
import org.jspecify.annotations.Nullable;

/**
 * Pins this broker's producers without idempotence to it: the other brokers do not move them while
 * its lease lasts, so it executes their queued requests after a shorter absence. Confined to the
 * core loop. See journal/paused-broker-duplicates-records.md.
 */
public final class LocalPins {
  private static final long RENEWAL_INTERVAL_MILLIS = 250;
  private static final long STALL_POLL_MILLIS = 5;

  /** Apache Kafka's default {@code broker.session.timeout.ms}, plus the measurement's error. */
  static final long MAX_ABSENCE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(9_000 + RENEWAL_INTERVAL_MILLIS);

  /** A longer delay of a tick is a pause. */
  private static final long MAX_TICK_DELAY_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RENEWAL_INTERVAL_MILLIS);

  /**
   * The interval in the first second after a pause. A broker that answers its clients again must
   * renew its lease as soon as its sessions reopen, because it may pause again.
   */
  private static final long RESUMED_INTERVAL_MILLIS = 20;

  private final EventLoop loop;
  private final ClusterView view;
  private final HealthView health;
  private final PinExchange exchange;
  private final long startNanos;
  private volatile long lastPresenceNanos;
  private volatile long lastLongAbsenceNanos;
  private long tickDueNanos;
  private long lastPauseNanos;
  private long previousPauseNanos;

  /** Set while this broker redirects the clients of its region. */
  private @Nullable Long redirectionStartNanos;

  /** One for each loop that serves connections. See {@link ProducerFence#disconnectProducers}. */
  private final List<Consumer<Runnable>> disconnectors = new ArrayList<>();

  /** The number of loops that are still disconnecting producers. Null unless they are fenced. */
  private volatile @Nullable MutableInteger pendingLoopCount;

  private volatile PinUpdate.Mode mode = PinUpdate.Mode.SERVING;

  public LocalPins(EventLoop loop, ClusterView view, HealthView health, PinExchange exchange) {
    this.loop = loop;
    this.view = view;
    this.health = health;
    this.exchange = exchange;
    startNanos = health.getLastAbsenceNanos();
    lastLongAbsenceNanos = startNanos;
    lastPauseNanos = startNanos;
    previousPauseNanos = startNanos;
    lastPresenceNanos = loop.nanoTime();
    view.addListener(this::publishModeChange);
    scheduleTick();
  }

  /** {@code disconnector} gets a callback for its completion, which must run on the core loop. */
  public void addDisconnector(Consumer<Runnable> disconnector) {
    disconnectors.add(disconnector);
  }

  /** Returns whether librdkafka must not connect, because it is being handed over. Thread-safe. */
  public boolean isFenced() {
    return pendingLoopCount != null;
  }

  /** Returns whether the other brokers leave the pinned producers here. Thread-safe. */
  boolean isServing() {
    return mode == PinUpdate.Mode.SERVING;
  }

  /** It is correct even in the first task after a pause. Thread-safe. */
  long getLastLongAbsenceNanos() {
    long nowNanos = loop.nanoTime();
    return nowNanos - lastPresenceNanos > MAX_ABSENCE_NANOS ? nowNanos : lastLongAbsenceNanos;
  }

  private void scheduleTick() {
    boolean hasJustResumed =
        lastPauseNanos != startNanos
            && loop.nanoTime() - lastPauseNanos < TimeUnit.SECONDS.toNanos(1);
    long intervalMillis = hasJustResumed ? RESUMED_INTERVAL_MILLIS : RENEWAL_INTERVAL_MILLIS;
    tickDueNanos = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(intervalMillis);
    loop.scheduleMillis(intervalMillis, this::runTick);
  }

  private void runTick() {
    if (health.hasStalledLoop()) {
      // A stall of any loop counts like a pause of the process, in which no tick runs.
      loop.scheduleMillis(STALL_POLL_MILLIS, this::runTick);
      return;
    }
    lastLongAbsenceNanos = getLastLongAbsenceNanos();
    long nowNanos = loop.nanoTime();
    boolean isLate = nowNanos - tickDueNanos > MAX_TICK_DELAY_NANOS;
    if (isLate) {
      previousPauseNanos = lastPauseNanos;
      lastPauseNanos = nowNanos;
    }
    scheduleTick();
    if (!health.hasLostAllSessions()) {
      lastPresenceNanos = nowNanos;
    }
    updateMode();
    publishMode(!isLate && (mode == PinUpdate.Mode.SERVING || mode == PinUpdate.Mode.DRAINING));
  }

  private void publishModeChange() {
    if (updateMode()) {
      publishMode(false);
    }
  }

  private void publishMode(boolean renewsLease) {
    if (health.getStatus(view.getSelf().id()).isServingClients()) {
      exchange.publishMode(mode, renewsLease);
    }
  }

  /** Returns whether the mode has changed. */
  private boolean updateMode() {
    if (!view.shouldRedirect(view.getSelf().rack())) {
      redirectionStartNanos = null;
    } else if (redirectionStartNanos == null) {
      redirectionStartNanos = loop.nanoTime();
    }
    PinUpdate.Mode previousMode = mode;
    PinUpdate.Mode targetMode = selectMode();
    if (targetMode != PinUpdate.Mode.HANDING_OVER
        || redirectionStartNanos == null
        || !exchange.isEnabled()) {
      pendingLoopCount = null;
    } else if (pendingLoopCount == null) {
      startDisconnection();
    }
    MutableInteger loopCount = pendingLoopCount;
    mode = loopCount != null && loopCount.get() > 0 ? PinUpdate.Mode.DISCONNECTING : targetMode;
    return mode != previousMode;
  }

  private void startDisconnection() {
    MutableInteger loopCount = new MutableInteger(disconnectors.size());
    pendingLoopCount = loopCount;
    Runnable finishLoop =
        () -> {
          loopCount.decrement();
          publishModeChange();
        };
    loop.execute(() -> disconnectors.forEach(disconnector -> disconnector.accept(finishLoop)));
  }

  /**
   * The verdict of one short absence outlasts it, and would move the producers twice. Repeated
   * pauses are a degradation.
   */
  private PinUpdate.Mode selectMode() {
    if (view.isDraining()) {
      return PinUpdate.Mode.DRAINING;
    }
    boolean wasAbsent =
        health.getStatus(view.getSelf().id()).reason() == NodeStatus.Reason.ISOLATED
            || (isRecent(health.getLastAbsenceNanos()) && !isRecent(previousPauseNanos));
    boolean isServing =
        redirectionStartNanos == null || (wasAbsent && isRecent(redirectionStartNanos));
    return isServing && !isRecent(getLastLongAbsenceNanos())
        ? PinUpdate.Mode.SERVING
        : PinUpdate.Mode.HANDING_OVER;
  }

  private boolean isRecent(long timeNanos) {
    return timeNanos != startNanos && loop.nanoTime() - timeNanos < MAX_ABSENCE_NANOS;
  }
}
