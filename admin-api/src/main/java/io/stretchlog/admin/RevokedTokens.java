package io.stretchlog.admin;

import java.util.List;

/** The response of {@code /v1/revoked-tokens}: the names whose tokens every controller refuses. */
public record RevokedTokens(List<String> names) {
  public static final String PATH = "/v1/revoked-tokens";

  /** The body of a POST. */
  public record Request(String name) {}
}
