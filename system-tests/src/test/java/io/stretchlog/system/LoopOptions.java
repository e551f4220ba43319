package io.stretchlog.system;

import io.stretchlog.local.LocalOptions;

/** The default numbers of event loops depend on the machine, and are 0 on a small one. */
public final class LoopOptions {
  private LoopOptions() {}

  /** Returns {@code options}, with two client loops and two replica loops in each broker. */
  public static LocalOptions addLoops(LocalOptions options) {
    return options.setTuning("broker.client_loops", "2").setTuning("broker.replica_loops", "2");
  }
}
