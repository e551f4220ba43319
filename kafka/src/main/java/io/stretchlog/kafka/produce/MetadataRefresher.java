package io.stretchlog.kafka.produce;

/** Brings the calling loop's metadata up to the controller leader's. */
@FunctionalInterface
public interface MetadataRefresher {
  /** Runs {@code callback} on that loop after a success, a failure or {@code timeoutMillis}. */
  void refreshMetadata(long timeoutMillis, Runnable callback);
}
