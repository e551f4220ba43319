package io.stretchlog.metadata.audit;

import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;

/** Logs this process's failed authentications and authorizations at a bounded rate. Thread-safe. */
public final class DenialLog {
  private static final RefusalThrottle THROTTLE = new RefusalThrottle();

  private DenialLog() {}

  public static void logAuthenticationFailure(Actor actor, String subject, String details) {
    logDenial(actor, "authentication.deny", subject, details, "UNAUTHENTICATED");
  }

  public static void logAuthorizationFailure(Actor actor, String subject, String details) {
    logDenial(actor, "authorization.deny", subject, details, "FORBIDDEN");
  }

  private static void logDenial(
      Actor actor, String action, String subject, String details, String error) {
    THROTTLE
        .admitEvent(
            AuditEvents.create(Category.REFUSAL, actor, action, subject, details).setError(error),
            System.nanoTime())
        .ifPresent(
            event -> AuditEvents.logEvent(event.setTimeMillis(System.currentTimeMillis()).build()));
  }
}
