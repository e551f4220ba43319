package io.stretchlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.stretchlog.admin.AdminTokens;
import io.stretchlog.controller.admin.AdminAuthenticator.Caller;
import org.junit.jupiter.api.Test;

class AdminAuthenticatorTest {
  private static final String TOKEN = "token-of-region-a-0123456789";
  private static final String NAMED_TOKEN = AdminTokens.deriveOperatorToken(TOKEN, "ann");

  private final AdminAuthenticator authenticator = new AdminAuthenticator("a", TOKEN);

  @Test
  void namedTokenIdentifiesOnlyItsHolder() {
    assertThat(authenticator.findCaller("POST", "Bearer " + NAMED_TOKEN))
        .isEqualTo(new Caller("operator:ann", ""));
    assertThat(authenticator.findCaller("POST", "Bearer " + NAMED_TOKEN.replace("ann:", "bob:")))
        .isNull();
    String derivedToken = AdminTokens.deriveOperatorToken(NAMED_TOKEN, "bob");
    assertThat(authenticator.findCaller("POST", "Bearer " + derivedToken)).isNull();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> AdminTokens.deriveOperatorToken(TOKEN, "a b"));
  }

  @Test
  void viewerTokenOfANamedTokenOnlyReads() {
    String header = "Bearer " + AdminTokens.deriveViewerToken(NAMED_TOKEN);
    assertThat(authenticator.findCaller("GET", header))
        .isEqualTo(new Caller("operator:ann", "(viewer)"));
    assertThat(authenticator.findCaller("DELETE", header)).isNull();
  }
}
