package io.stretchlog.health;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.NodeStatus.State;

/** A state with its reason, from one source of evidence. */
record Condition(State state, Reason reason) {
  static final Condition HEALTHY = new Condition(State.HEALTHY, Reason.NONE);

  /** Returns {@link #HEALTHY} for {@link Reason#NONE}. */
  static Condition of(State state, Reason reason) {
    return reason == Reason.NONE ? HEALTHY : new Condition(state, reason);
  }

  /** Returns the worse of the two conditions; this one if their states are equal. */
  Condition selectWorse(Condition other) {
    return other.state.isWorseThan(state) ? other : this;
  }
}
