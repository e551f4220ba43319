package io.stretchlog.kafka.api;

import io.stretchlog.metadata.wire.Inspection;
import io.stretchlog.transport.EventLoop;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * Counts the traffic of each client and partition, but only while an operator's query is waiting.
 * Queries come from the core loop; any loop may record.
 */
public final class TrafficSampler {
  private static final long INTERVAL_MILLIS = 1_000;

  /** Clients choose their ids, so further pairs are counted under {@link #OTHER_CLIENTS}. */
  private static final int MAX_PAIR_COUNT = 20_000;

  private static final int MAX_NAME_LENGTH = 100;
  private static final String OTHER_CLIENTS = "(others)";

  private record Key(
      long groupId,
      String clientId,
      @Nullable KafkaPrincipal principal,
      @Nullable InetAddress address) {}

  private final EventLoop loop;
  private final List<Consumer<Inspection.Response>> callbacks = new ArrayList<>();
  private final Map<Key, Inspection.Traffic.Builder> counters = new HashMap<>();
  private volatile boolean isSampling;

  public TrafficSampler(EventLoop loop) {
    this.loop = loop;
  }

  /** Passes the traffic of the current interval, or of a new one if none is running. */
  public void sampleTraffic(Consumer<Inspection.Response> callback) {
    if (callbacks.isEmpty()) {
      isSampling = true;
      long startNanos = loop.nanoTime();
      loop.scheduleMillis(INTERVAL_MILLIS, () -> finishInterval(startNanos));
    }
    callbacks.add(callback);
  }

  public void recordWrite(KafkaRequest request, long groupId, int recordCount, int byteCount) {
    if (isSampling) {
      addTraffic(request, groupId, recordCount, byteCount, 0);
    }
  }

  public void recordRead(KafkaRequest request, long groupId, int byteCount) {
    if (isSampling && byteCount > 0) {
      addTraffic(request, groupId, 0, 0, byteCount);
    }
  }

  private synchronized void addTraffic(
      KafkaRequest request, long groupId, int writtenRecordCount, int writtenBytes, int readBytes) {
    if (isSampling) {
      Inspection.Traffic.Builder counter = getCounter(request, groupId);
      counter.setWrittenRecordCount(counter.getWrittenRecordCount() + writtenRecordCount);
      counter.setWrittenBytes(counter.getWrittenBytes() + writtenBytes);
      counter.setReadBytes(counter.getReadBytes() + readBytes);
    }
  }

  private Inspection.Traffic.Builder getCounter(KafkaRequest request, long groupId) {
    String clientId = truncateName(Objects.requireNonNullElse(request.getHeader().clientId(), ""));
    Key key = new Key(groupId, clientId, request.getPrincipal(), request.getClientAddress());
    if (counters.size() >= MAX_PAIR_COUNT && !counters.containsKey(key)) {
      key = new Key(groupId, OTHER_CLIENTS, null, null);
    }
    return counters.computeIfAbsent(key, TrafficSampler::createCounter);
  }

  private static Inspection.Traffic.Builder createCounter(Key key) {
    return Inspection.Traffic.newBuilder()
        .setGroupId(key.groupId())
        .setClientId(key.clientId())
        .setPrincipal(truncateName(Objects.toString(key.principal(), "")))
        .setAddress(key.address() == null ? "" : key.address().getHostAddress());
  }

  private static String truncateName(String name) {
    return name.length() <= MAX_NAME_LENGTH ? name : name.substring(0, MAX_NAME_LENGTH) + "...";
  }

  private void finishInterval(long startNanos) {
    var builder = Inspection.Response.newBuilder().setIntervalNanos(loop.nanoTime() - startNanos);
    synchronized (this) {
      isSampling = false;
      counters.values().forEach(builder::addTraffic);
      counters.clear();
    }
    Inspection.Response response = builder.build();
    var waiting = List.copyOf(callbacks);
    callbacks.clear();
    waiting.forEach(callback -> callback.accept(response));
  }
}
