package io.stretchlog.kafka.security;

import static io.stretchlog.kafka.security.QuotaEntity.ABSENT;
import static io.stretchlog.kafka.security.QuotaEntity.DEFAULT;
import static io.stretchlog.kafka.security.QuotaEntity.NAME_PREFIX;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * Limits the byte rates of users and client ids, by pausing the connection that exceeds its quota.
 * Each loop has its own, and they share the {@link Buckets}.
 */
public final class ByteRateQuota {
  /** Only this many characters of a client id are significant. */
  public static final int MAX_CLIENT_ID_LENGTH = 256;

  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_PAUSE_MILLIS = 10_000;
  private static final int MAX_THROTTLE_MILLIS = 300_000;
  private static final int MAX_BUCKET_COUNT = 50_000;

  /** Includes the rate, so that changing a quota discards the excess under the previous one. */
  private record Bucket(String user, String clientId, long bytesPerSecond) {}

  /** When each bucket's recorded bytes are within its rate again. Thread-safe. */
  public static final class Buckets {
    /** Least recently used first. */
    private final LinkedHashMap<Bucket, Long> deadlineNanosByBucket =
        new LinkedHashMap<>(16, 0.75f, true);

    /** The open connections that have produced under each bucket. */
    private final Map<Bucket, Integer> producerCounts = new ConcurrentHashMap<>();

    /** Counts {@code bytes}, and returns the time from {@code nowNanos} to the new deadline. */
    private synchronized long addBytes(Bucket bucket, long bytes, long nowNanos) {
      long previousNanos = deadlineNanosByBucket.getOrDefault(bucket, nowNanos - BURST_NANOS);
      long excessNanos =
          Math.max(previousNanos - nowNanos, -BURST_NANOS)
              + (long) (bytes * 1e9 / bucket.bytesPerSecond());
      deadlineNanosByBucket.put(bucket, nowNanos + excessNanos);
      if (deadlineNanosByBucket.size() > MAX_BUCKET_COUNT) {
        deadlineNanosByBucket.pollFirstEntry();
      }
      return excessNanos;
    }

    private synchronized long getDeadlineNanos(Bucket bucket, long nowNanos) {
      return deadlineNanosByBucket.getOrDefault(bucket, nowNanos);
    }
  }

  private static final class LastFetch implements Connection.Attachment {
    @Nullable Bucket bucket;
    long deadlineNanos;
  }

  private final class ProducerBucket implements Connection.Attachment {
    @Nullable Bucket bucket;
    long throttleEndNanos = loop.nanoTime();

    void setBucket(@Nullable Bucket newBucket) {
      if (bucket != null) {
        buckets.producerCounts.computeIfPresent(
            bucket, (_, count) -> count == 1 ? null : count - 1);
      }
      if (newBucket != null) {
        buckets.producerCounts.merge(newBucket, 1, Integer::sum);
      }
      bucket = newBucket;
    }

    @Override
    public void onSocketClose() {
      setBucket(null);
    }
  }

  private final EventLoop loop;
  private final Supplier<MetadataImage> imageSupplier;
  private final QuotaType type;
  private final long configuredRate;

  private final Buckets buckets;
  private Map<QuotaEntity, Long> rates = Map.of();
  private long imageVersion = Long.MIN_VALUE;

  public ByteRateQuota(
      EventLoop loop,
      Supplier<MetadataImage> imageSupplier,
      QuotaType type,
      Buckets buckets,
      Tuning tuning) {
    this.buckets = buckets;
    this.loop = loop;
    this.imageSupplier = imageSupplier;
    this.type = type;
    configuredRate = type.getConfiguredRate(tuning);
  }

  /** Counts {@code bytes} and returns the throttle time for the response, in milliseconds. */
  public int recordBytes(KafkaRequest request, long bytes) {
    if (!hasAnyRate()) {
      return 0;
    }
    Bucket bucket = findBucket(request);
    if (bucket.bytesPerSecond() == 0) {
      return 0;
    }
    long nowNanos = loop.nanoTime();
    long excessNanos = buckets.addBytes(bucket, bytes, nowNanos);
    if (type == QuotaType.CONSUMER_BYTE_RATE && bytes > 0) {
      LastFetch lastFetch = request.getConnection().getAttachment(LastFetch.class, LastFetch::new);
      lastFetch.bucket = bucket;
      lastFetch.deadlineNanos = nowNanos + excessNanos;
    }
    Connection connection = request.getConnection();
    long excessMillis = TimeUnit.NANOSECONDS.toMillis(excessNanos);
    int throttleMillis =
        type == QuotaType.PRODUCER_BYTE_RATE && request.isConnected()
            ? throttleProducer(connection, bucket, bytes, excessMillis)
            : Math.clamp(excessMillis, 0, MAX_PAUSE_MILLIS);
    if (throttleMillis > 0) {
      // librdkafka ignores the throttle time, but resends in order. Other libraries' requests in
      // flight must not time out, because that reorders them.
      boolean isLibrdkafka =
          ClientSoftware.of(connection).getLibrary() == ClientSoftware.Library.LIBRDKAFKA;
      connection.pause(isLibrdkafka ? throttleMillis : Math.min(throttleMillis, MAX_PAUSE_MILLIS));
    }
    return throttleMillis;
  }

  /**
   * A request that has arrived cannot be shortened as a fetch can. So its throttle time may be as
   * long as {@code bytes} take at an equal share of the quota, which spares the light producers.
   */
  private int throttleProducer(
      Connection connection, Bucket bucket, long bytes, long excessMillis) {
    ProducerBucket current = connection.getAttachment(ProducerBucket.class, ProducerBucket::new);
    if (!bucket.equals(current.bucket)) {
      current.setBucket(bucket);
    }
    long shareMillis =
        1000 * bytes * buckets.producerCounts.getOrDefault(bucket, 1) / bucket.bytesPerSecond();
    // A request that was in flight at the last response extends that response's throttle time.
    long remainingMillis =
        TimeUnit.NANOSECONDS.toMillis(current.throttleEndNanos - loop.nanoTime());
    int maxMillis =
        Math.clamp(
            shareMillis + Math.max(0, remainingMillis), MAX_PAUSE_MILLIS, MAX_THROTTLE_MILLIS);
    int throttleMillis = Math.clamp(excessMillis, 0, maxMillis);
    current.throttleEndNanos = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(throttleMillis);
    return throttleMillis;
  }

  /**
   * Returns whether the excess at the connection's last records, or at its first fetch, outlasts
   * the longest pause. Later excess of other connections does not count, so those that share a
   * quota take turns.
   */
  public boolean isExhausted(KafkaRequest request) {
    if (!hasAnyRate()) {
      return false;
    }
    LastFetch lastFetch = request.getConnection().getAttachment(LastFetch.class, LastFetch::new);
    Bucket bucket = findBucket(request);
    long nowNanos = loop.nanoTime();
    if (!bucket.equals(lastFetch.bucket)) {
      lastFetch.bucket = bucket;
      lastFetch.deadlineNanos = buckets.getDeadlineNanos(bucket, nowNanos);
    }
    return lastFetch.deadlineNanos - nowNanos > TimeUnit.MILLISECONDS.toNanos(MAX_PAUSE_MILLIS);
  }

  /** Returns the bytes that the client may burst: {@link Long#MAX_VALUE} without a quota. */
  public long getBurstBytes(KafkaRequest request) {
    long bytesPerSecond = hasAnyRate() ? findBucket(request).bytesPerSecond() : 0;
    return bytesPerSecond == 0 ? Long.MAX_VALUE : (long) (BURST_NANOS / 1e9 * bytesPerSecond);
  }

  /** Reloads {@link #rates} if the metadata has changed. */
  private boolean hasAnyRate() {
    MetadataImage image = imageSupplier.get();
    if (image.getVersion() != imageVersion) {
      imageVersion = image.getVersion();
      rates = QuotaEntity.readRates(image, type);
    }
    return configuredRate != 0 || !rates.isEmpty();
  }

  /** Selects the most specific quota, with Kafka's precedence. */
  private Bucket findBucket(KafkaRequest request) {
    String fullClientId = request.getHeader().clientId();
    String clientId =
        NAME_PREFIX
            + fullClientId.substring(0, Math.min(fullClientId.length(), MAX_CLIENT_ID_LENGTH));
    String user = NAME_PREFIX + request.getPrincipal().getName();
    for (String userPart : List.of(user, DEFAULT, ABSENT)) {
      for (String clientIdPart : List.of(clientId, DEFAULT, ABSENT)) {
        Long rate = rates.get(new QuotaEntity(userPart, clientIdPart));
        if (rate != null) {
          return new Bucket(
              userPart.equals(ABSENT) ? ABSENT : user,
              clientIdPart.equals(ABSENT) ? ABSENT : clientId,
              rate);
        }
      }
    }
    return request.getPrincipal().equals(KafkaPrincipal.ANONYMOUS)
        ? new Bucket(ABSENT, clientId, configuredRate)
        : new Bucket(user, ABSENT, configuredRate);
  }
}
