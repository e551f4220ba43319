package io.stretchlog.admin;

import io.stretchlog.metadata.config.ClusterConfig;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Derives the admin API's restricted credentials from a region's operator token. */
public final class AdminTokens {
  private static final String ALGORITHM = "HmacSHA256";

  private static final Pattern OPERATOR_NAME = Pattern.compile("[A-Za-z0-9._@-]{1,64}");
  private static final Pattern NAMED_TOKEN =
      Pattern.compile("(" + OPERATOR_NAME + "):[0-9a-f]{64}");

  private AdminTokens() {}

  /**
   * Returns a token with the rights of {@code adminToken} that identifies its holder as {@code
   * name}. It reveals neither {@code adminToken} nor another name's token.
   *
   * @throws IllegalArgumentException if {@code name} is not allowed
   */
  public static String deriveOperatorToken(String adminToken, String name) {
    checkOperatorName(name);
    return name + ":" + deriveToken(adminToken, "operator/" + name);
  }

  /** Throws {@link IllegalArgumentException} if no token can have {@code name}. */
  public static void checkOperatorName(String name) {
    if (!OPERATOR_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "the name '" + name + "' must have 1 to 64 letters, digits or the characters . _ @ -");
    }
  }

  /** Returns the name that {@code token} states, unverified, if it has a named token's syntax. */
  public static Optional<String> parseOperatorName(String token) {
    Matcher matcher = NAMED_TOKEN.matcher(token);
    return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
  }

  /**
   * Returns the token of a region's scheduler. It can read, and act on that region's nodes only,
   * and does not reveal {@code adminToken}.
   */
  public static String deriveSchedulerToken(String adminToken, String region) {
    return deriveToken(adminToken, "scheduler/" + region);
  }

  /** Returns the token that can only read, for the status page. It keeps an operator's name. */
  public static String deriveViewerToken(String adminToken) {
    return parseOperatorName(adminToken).map(name -> name + ":").orElse("")
        + deriveToken(adminToken, "viewer");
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
