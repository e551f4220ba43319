package io.stretchlog.metadata.config;

import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A region's S3 bucket.
 *
 * @param endpoint the URL of the service, without the bucket
 * @param prefix precedes every key
 * @param pathStyle whether URLs name the bucket in their path instead of their host; default false
 * @param credentialsFile in the format of AWS, with a profile {@code default}; read for each
 *     request
 * @param objectBytes the stored size at which an object ends
 * @param auditIntervalSeconds the longest time between two listings of a partition
 */
public record RemoteStorageConfig(
    String endpoint,
    String signingRegion,
    String bucket,
    @Nullable String prefix,
    @Nullable Boolean pathStyle,
    Path credentialsFile,
    @Nullable Integer objectBytes,
    @Nullable Integer auditIntervalSeconds) {
  private static final int MIN_OBJECT_BYTES = 1 << 20;
  private static final int MAX_OBJECT_BYTES = 256 << 20;
  private static final int DEFAULT_OBJECT_BYTES = 32 << 20;
  private static final int DEFAULT_AUDIT_INTERVAL_SECONDS = 86_400;

  public RemoteStorageConfig {
    requireMatch(
        "endpoint",
        endpoint,
        "(?i)https?://([a-z0-9.-]+|\\[[0-9a-f:.]+])(:[0-9]{1,5})?/?",
        "an http or https URL without a path");
    requireMatch("signing_region", signingRegion, "[A-Za-z0-9_-]+", "a name such as us-east-1");
    requireMatch("bucket", bucket, "[A-Za-z0-9][A-Za-z0-9._-]{2,254}", "a bucket's name");
    requireMatch(
        "prefix",
        prefix,
        "([A-Za-z0-9_-][A-Za-z0-9._-]*(/|$))*",
        "a relative path of letters, digits, '.', '_' and '-'");
    if (objectBytes != null && (objectBytes < MIN_OBJECT_BYTES || objectBytes > MAX_OBJECT_BYTES)) {
      throw new ConfigException(
          "/object_bytes",
          objectBytes + " is not between " + MIN_OBJECT_BYTES + " and " + MAX_OBJECT_BYTES);
    }
    if (auditIntervalSeconds != null && auditIntervalSeconds < 1) {
      throw new ConfigException(
          "/audit_interval_seconds", auditIntervalSeconds + " is not positive");
    }
  }

  private static void requireMatch(
      String key, @Nullable String value, String regex, String description) {
    if (value != null && (value.length() > 512 || !value.matches(regex))) {
      throw new ConfigException("/" + key, "'" + value + "' is not " + description);
    }
  }

  /** Returns what precedes the keys of one region of one cluster. It ends with a slash. */
  public String formatKeyPrefix(String clusterId, String region) {
    String base = prefix == null || prefix.isEmpty() ? "" : prefix.replaceFirst("/?$", "/");
    return base + clusterId + "/" + region + "/";
  }

  public int resolveObjectBytes() {
    return Objects.requireNonNullElse(objectBytes, DEFAULT_OBJECT_BYTES);
  }

  public long resolveAuditIntervalMillis() {
    return 1_000L
        * Objects.requireNonNullElse(auditIntervalSeconds, DEFAULT_AUDIT_INTERVAL_SECONDS);
  }
}
