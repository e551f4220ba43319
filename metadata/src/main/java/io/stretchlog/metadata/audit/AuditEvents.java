package io.stretchlog.metadata.audit;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates audit events of bounded size, and logs them. */
public final class AuditEvents {
  /** It is outside {@code io.stretchlog}, so that {@code log.level} does not silence it. */
  public static final String LOGGER_NAME = "audit";

  static final int MAX_NAME_LENGTH = 300;
  private static final int MAX_DETAILS_LENGTH = 1_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(LOGGER_NAME);

  /** Defers loading Jackson until the first event is logged. */
  private static final class Json {
    static final ObjectMapper MAPPER = new ObjectMapper();
  }

  private AuditEvents() {}

  /** Returns a successful event without a time. */
  public static Wire.AuditEvent.Builder create(
      Category category, Actor actor, String action, String subject, String details) {
    return Wire.AuditEvent.newBuilder()
        .setCategory(category)
        .setActor(actor.encode())
        .setAction(action)
        .setSubject(truncate(subject, MAX_NAME_LENGTH))
        .setDetails(truncate(details, MAX_DETAILS_LENGTH));
  }

  /** Writes {@code event} to this node's log, as one line of JSON. */
  public static void logEvent(Wire.AuditEvent event) {
    if (LOGGER.isInfoEnabled()) {
      LOGGER.info("{}", Json.MAPPER.valueToTree(AuditEvent.decode(event)).toString());
    }
  }

  static String truncate(String text, int maxLength) {
    return text.length() <= maxLength ? text : text.substring(0, maxLength) + "...";
  }
}
