package io.stretchlog.supervisor.process;

import java.io.IOException;
import java.util.Collection;
import sun.misc.Signal;

/** SIGUSR1, on which a node drains and exits without waiting for the gate. */
public final class UngatedStopSignal {
  private static final String NAME = "USR1";

  private UngatedStopSignal() {}

  /** Makes this process run {@code handler} on a new thread for each signal. */
  public static void setHandler(Runnable handler) {
    Signal.handle(new Signal(NAME), _ -> handler.run());
  }

  /** Signals those of {@code processes} that still run. One without a handler ends at once. */
  public static void sendTo(Collection<ProcessHandle> processes) throws IOException {
    Processes.startKillCommand(NAME, processes).onExit().join();
  }
}
