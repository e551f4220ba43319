package io.stretchlog.agent;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Applies {@code log.level}, and returns to the level of the process's start without it. */
final class LogLevelUpdater implements Consumer<Tuning> {
  private final Logger logger = (Logger) LoggerFactory.getLogger("io.stretchlog");
  private final @Nullable Level initialLevel = logger.getLevel();

  @Override
  public void accept(Tuning tuning) {
    logger.setLevel(
        tuning.findOverride(Settings.LOG_LEVEL).map(Level::valueOf).orElse(initialLevel));
  }
}
