package io.stretchlog.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.metadata.MetadataImage;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The clients that a quota applies to. Each part is {@link #ABSENT}, {@link #DEFAULT}, or {@link
 * #NAME_PREFIX} followed by a name.
 */
public record QuotaEntity(String user, String clientId) {
  /** All names share one quota. */
  public static final String ABSENT = "-";

  /** Every name has a quota of its own. */
  public static final String DEFAULT = "*";

  public static final String NAME_PREFIX = "_";

  /** Returns the replicated quotas of {@code type}, in bytes per second. */
  public static Map<QuotaEntity, Long> readRates(MetadataImage image, QuotaType type) {
    Map<QuotaEntity, Long> rates = new LinkedHashMap<>();
    image
        .getSettings(type.getKeyPrefix())
        .forEach((key, value) -> {
          String[] parts = key.substring(type.getKeyPrefix().length()).split("/", 2);
          rates.put(
              new QuotaEntity(
                  URLDecoder.decode(parts[0], UTF_8), URLDecoder.decode(parts[1], UTF_8)),
              Long.valueOf(value));
        });
    return rates;
  }

  /** Returns the key of this entity's quota in the replicated settings. */
  public String formatKey(QuotaType type) {
    return type.getKeyPrefix()
        + URLEncoder.encode(user, UTF_8)
        + "/"
        + URLEncoder.encode(clientId, UTF_8);
  }
}
