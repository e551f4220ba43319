package io.stretchlog.controller.admin;

import io.stretchlog.admin.AdminTokens;
import io.stretchlog.admin.RevokedTokens;
import io.stretchlog.controller.placement.TopicChanges;
import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.FeatureLevel;
import org.jspecify.annotations.Nullable;

/** Revokes named tokens. Only the names are replicated, so no token leaves its region. */
public final class TokenRoutes {
  private static final String KEY_PREFIX = "token/revoked/";

  private final MetadataWriter writer;
  private final TopicChanges changes;

  TokenRoutes(MetadataWriter writer, TopicChanges changes) {
    this.writer = writer;
    this.changes = changes;
  }

  /** Returns the refusal of a request whose token is revoked in {@code image}, or null. */
  public static @Nullable ControllerResult findRefusal(
      MetadataImage image, Wire.AdminRequest request) {
    String principal = request.getActor().getPrincipal();
    return isRevoked(image, principal)
        ? new ControllerResult(
            ControllerError.FORBIDDEN, "the token of " + parseName(principal) + " is revoked")
        : null;
  }

  static boolean isRevoked(MetadataImage image, String principal) {
    return principal.startsWith(AdminAuthenticator.OPERATOR_PREFIX)
        && image.getSettings().containsKey(KEY_PREFIX + parseName(principal));
  }

  private static String parseName(String principal) {
    return principal.substring(AdminAuthenticator.OPERATOR_PREFIX.length());
  }

  RevokedTokens listRevokedTokens() {
    return new RevokedTokens(
        writer.getCommittedImage().getSettings().keySet().stream()
            .filter(key -> key.startsWith(KEY_PREFIX))
            .map(key -> key.substring(KEY_PREFIX.length()))
            .sorted()
            .toList());
  }

  void revokeToken(AdminCall call) {
    call.requireAuthority(null);
    String name = call.parseBody(RevokedTokens.Request.class, "name").name();
    try {
      AdminTokens.checkOperatorName(name);
    } catch (IllegalArgumentException e) {
      throw new RequestException(ControllerError.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
    writer.update(
        call.getActor(),
        (image, delta) -> {
          if (image.getFeatureLevel() < FeatureLevel.LEVEL_2) {
            throw new RequestException(
                ControllerError.CONFLICT,
                "revoking a token needs feature level 2: run 'stretchlog upgrade finalize'");
          }
          changes.updateSettings(
              image,
              delta,
              Wire.UpdateSettings.newBuilder().putUpdates(KEY_PREFIX + name, "true").build());
        },
        call.respondAfterCommit(this::listRevokedTokens));
  }
}
