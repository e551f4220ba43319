package io.stretchlog.controller.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.admin.AdminTokens;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the caller of an admin request by its bearer token.
 *
 * @param adminToken null if the API is unauthenticated
 */
record AdminAuthenticator(String region, @Nullable String adminToken) {
  /** Precedes a token's name in its principal. */
  static final String OPERATOR_PREFIX = "operator:";

  private static final String BEARER_PREFIX = "Bearer ";

  /** No region can have this name, so a viewer has authority over none. */
  private static final String VIEWER_REGION = "(viewer)";

  /** {@code schedulerRegion} is the only region on whose nodes it may act; empty for all. */
  record Caller(String principal, String schedulerRegion) {}

  /** Returns null if the token is missing or invalid, or is a viewer's and the method no GET. */
  @Nullable Caller findCaller(String method, @Nullable String header) {
    if (adminToken == null) {
      return new Caller("anonymous", "");
    }
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      return null;
    }
    String token = header.substring(BEARER_PREFIX.length()).strip();
    if (isEqual(token, AdminTokens.deriveSchedulerToken(adminToken, region))) {
      return new Caller("scheduler:" + region, region);
    }
    Caller admin = matchToken(method, token, adminToken, "admin:" + region);
    String name = AdminTokens.parseOperatorName(token).orElse(null);
    return admin != null || name == null
        ? admin
        : matchToken(
            method,
            token,
            AdminTokens.deriveOperatorToken(adminToken, name),
            OPERATOR_PREFIX + name);
  }

  /** Accepts {@code fullToken}, and for a GET also its viewer token. */
  private static @Nullable Caller matchToken(
      String method, String token, String fullToken, String principal) {
    if (isEqual(token, fullToken)) {
      return new Caller(principal, "");
    }
    return method.equals("GET") && isEqual(token, AdminTokens.deriveViewerToken(fullToken))
        ? new Caller(principal, VIEWER_REGION)
        : null;
  }

  private static boolean isEqual(String token, String expected) {
    return MessageDigest.isEqual(token.getBytes(UTF_8), expected.getBytes(UTF_8));
  }
}
