package io.stretchlog.supervisor.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** Signals processes and waits for them, whether or not they are children of this JVM. */
public final class Processes {
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  private Processes() {}

  /** A zombie does not count: in a container without an init process, nothing ever reaps it. */
  public static boolean isRunning(ProcessHandle process) {
    String status = readStatus(process);
    return !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")) && process.isAlive();
  }

  /** Returns whether {@code process} is stopped by SIGSTOP. */
  public static boolean isPaused(ProcessHandle process) {
    return readStatus(process).contains("State:\tT");
  }

  /** Sends SIGKILL to all of {@code processes}, then waits until they have ended. */
  public static void kill(Collection<ProcessHandle> processes)
      throws IOException, InterruptedException {
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!awaitExit(processes, KILL_TIMEOUT)) {
      throw new IOException(
          "processes " + processes + " still run " + KILL_TIMEOUT.toSeconds() + " s after SIGKILL");
    }
  }

  /** Returns whether all of {@code processes} ended within {@code timeout}. */
  public static boolean awaitExit(Collection<ProcessHandle> processes, Duration timeout)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (processes.stream().anyMatch(Processes::isRunning)) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      Thread.sleep(10);
    }
    return true;
  }

  /** Sends SIGSTOP if {@code paused}, and SIGCONT otherwise. */
  public static void setPaused(ProcessHandle process, boolean paused)
      throws IOException, InterruptedException {
    String signal = paused ? "STOP" : "CONT";
    if (startKillCommand(signal, List.of(process)).waitFor() != 0) {
      throw new IOException(
          "'kill -" + signal + " " + process.pid() + "' failed: the process has ended");
    }
  }

  /** Starts {@code kill}, which fails if none of {@code processes} is alive. */
  static Process startKillCommand(String signal, Collection<ProcessHandle> processes)
      throws IOException {
    String pids =
        processes.stream()
            .filter(ProcessHandle::isAlive)
            .map(process -> " " + process.pid())
            .collect(Collectors.joining());
    return new ProcessBuilder("/bin/sh", "-c", "kill -" + signal + pids).start();
  }

  private static String readStatus(ProcessHandle process) {
    try {
      return Files.readString(
          Path.of("/proc", Long.toString(process.pid()), "status"), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      // The process has ended, or the system has no procfs.
      return "";
    }
  }
}
