package io.stretchlog.agent;

/** The progress of opening and deleting this node's replicas. */
public interface LocalReplicas {

  /** Returns whether every change of the current image has been processed. */
  default boolean isIdle() {
    return true;
  }
}
