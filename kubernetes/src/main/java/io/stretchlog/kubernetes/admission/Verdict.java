package io.stretchlog.kubernetes.admission;

/**
 * The answer to an admission request.
 *
 * @param code an HTTP status; {@code kubectl drain} retries after 429 and aborts after any other
 *     refusal
 * @param message the reason for a refusal, or a warning; may be empty
 */
public record Verdict(int code, String message) {
  static final Verdict ALLOWED = allowWithWarning("");

  static Verdict allowWithWarning(String warning) {
    return new Verdict(200, warning);
  }

  static Verdict requireRetry(String reason) {
    return new Verdict(429, reason);
  }

  static Verdict forbidRequest(String reason) {
    return new Verdict(403, reason);
  }

  static Verdict reportConflict(String reason) {
    return new Verdict(409, reason);
  }

  public boolean isAllowed() {
    return code == 200;
  }
}
