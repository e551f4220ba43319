package io.stretchlog.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import io.stretchlog.metadata.audit.AuditEvents;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;

/**
 * Sends logs to standard error, as {@code STRETCHLOG_LOG_FORMAT} and {@code STRETCHLOG_LOG_LEVEL}
 * say. A file named by {@code -Dlogback.configurationFile} replaces this configuration.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
  /**
   * Control characters are replaced, so that users' text cannot forge a line. In a stack trace, a
   * line can start only with a tab or a cause.
   */
  private static final String TEXT_PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}:"
          + " %replace(%msg){'\\p{Cc}','?'}%n"
          + "%replace(%ex){'[\\p{Cc}&&[^\\t\\n]]|\\n(?!\\t|Caused by: |\\z)','?'}%nopex";

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    if (System.getProperty("logback.configurationFile") != null
        || getClass().getResource("/logback-test.xml") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    Encoder<ILoggingEvent> encoder =
        "json".equalsIgnoreCase(System.getenv("STRETCHLOG_LOG_FORMAT"))
            ? createJsonEncoder()
            : createTextEncoder();
    encoder.setContext(context);
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(context);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
    context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
    context.getLogger(AuditEvents.LOGGER_NAME).setLevel(Level.INFO);
    context
        .getLogger("io.stretchlog")
        .setLevel(Level.toLevel(System.getenv("STRETCHLOG_LOG_LEVEL"), Level.INFO));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  static Encoder<ILoggingEvent> createTextEncoder() {
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setPattern(TEXT_PATTERN);
    encoder.setCharset(StandardCharsets.UTF_8);
    return encoder;
  }

  private static Encoder<ILoggingEvent> createJsonEncoder() {
    JsonEncoder encoder = new JsonEncoder();
    encoder.setWithFormattedMessage(true);
    encoder.setWithMessage(false);
    encoder.setWithArguments(false);
    encoder.setWithContext(false);
    encoder.setWithSequenceNumber(false);
    encoder.setWithNanoseconds(false);
    return encoder;
  }
}
