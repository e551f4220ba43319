package io.stretchlog.admin;

import io.stretchlog.metadata.config.ClusterConfig;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Derives the admin API's restricted credentials from a region's operator token. */
public final class AdminTokens {
  private static final String ALGORITHM = "HmacSHA256";

  private AdminTokens() {}

  /**
   * Returns the token of a region's scheduler. It can read, and act on that region's nodes only,
   * and does not reveal {@code adminToken}.
   */
  public static String deriveSchedulerToken(String adminToken, String region) {
    return deriveToken(adminToken, "scheduler/" + region);
  }

  /** Returns the token that can only read, for the status page. */
  public static String deriveViewerToken(String adminToken) {
    return deriveToken(adminToken, "viewer");
  }

  /** Returns the page's URL. The viewer token is in the fragment, which browsers do not send. */
  public static String formatStatusPageUrl(URI adminUri, @Nullable String adminToken) {
    return adminUri.resolve("/")
        + (adminToken == null ? "" : "#token=" + deriveViewerToken(adminToken));
  }

  public static String formatStatusPageUrl(ClusterConfig config, String region) {
    return formatStatusPageUrl(
        config.getAdminUri(region), config.readAdminToken(region).orElse(null));
  }

  private static String deriveToken(String adminToken, String purpose) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(adminToken.getBytes(StandardCharsets.UTF_8), ALGORITHM));
      return HexFormat.of().formatHex(mac.doFinal(purpose.getBytes(StandardCharsets.UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", e);
    }
  }
}
