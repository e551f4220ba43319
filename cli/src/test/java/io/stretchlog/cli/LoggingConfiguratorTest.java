package io.stretchlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.encoder.Encoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class LoggingConfiguratorTest {
  @Test
  void messageOfAnExceptionCannotForgeALine() {
    LoggerContext context = new LoggerContext();
    Encoder<ILoggingEvent> encoder = LoggingConfigurator.createTextEncoder();
    encoder.setContext(context);
    encoder.start();
    var error = new IllegalStateException("topic x\r\nforged", new IOException("y\nforged"));
    var event = new LoggingEvent("", context.getLogger("test"), Level.ERROR, "failed", error, null);

    assertThat(
            new String(encoder.encode(event), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> !line.startsWith("\t"))
                .skip(1))
        .containsExactly(
            "java.lang.IllegalStateException: topic x??forged",
            "Caused by: java.io.IOException: y?forged");
  }
}
