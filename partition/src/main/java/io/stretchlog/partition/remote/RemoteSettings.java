package io.stretchlog.partition.remote;

import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.TopicConfigKey;

/**
 * A topic's settings for object storage.
 *
 * @param isUploadEnabled {@code remote.storage.enable}, unless {@code remote.log.copy.disable} is
 *     set or the topic is compacted. Existing objects are read and expire regardless.
 * @param localRetentionMillis {@code local.retention.ms}; negative for unlimited
 * @param localRetentionBytes {@code local.retention.bytes}; negative for unlimited
 */
public record RemoteSettings(
    boolean isUploadEnabled, long localRetentionMillis, long localRetentionBytes) {
  /** The value by which a local limit equals the topic's limit. */
  private static final long INHERITED = -2;

  private static final RemoteSettings DISABLED = new RemoteSettings(false, -1, -1);

  public static RemoteSettings parseTopicConfig(TopicConfig config) {
    if (!config.usesObjectStorage()) {
      return DISABLED;
    }
    return new RemoteSettings(
        !config.getBoolean(TopicConfigKey.REMOTE_LOG_COPY_DISABLE),
        getLimit(config, TopicConfigKey.LOCAL_RETENTION_MS, TopicConfigKey.RETENTION_MS),
        getLimit(config, TopicConfigKey.LOCAL_RETENTION_BYTES, TopicConfigKey.RETENTION_BYTES));
  }

  private static long getLimit(TopicConfig config, TopicConfigKey localKey, TopicConfigKey key) {
    return config.getLong(config.getLong(localKey) == INHERITED ? key : localKey);
  }
}
