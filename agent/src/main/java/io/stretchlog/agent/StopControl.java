package io.stretchlog.agent;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.transport.FeatureLevel;

/** The two ways in which a process stops without the gate. Thread-safe. */
public final class StopControl {
  private Runnable clusterStopListener = () -> {};
  private volatile boolean isClusterStopRequested;
  private volatile boolean isGateBypassed;

  StopControl() {}

  /**
   * Returns whether a process without a permit must request one before it stops. Every node has
   * stored the target level before any grant can expire. A cluster without topics is still forming.
   */
  public static boolean isEveryStopGated(MetadataImage image) {
    return image.getTargetFeatureLevel() >= FeatureLevel.LEVEL_2 && !image.getTopics().isEmpty();
  }

  /** Lets a stop that waits for the gate, or a later one, proceed after the drain. */
  public void bypassGate() {
    isGateBypassed = true;
  }

  /**
   * Runs {@code listener} once a controller has announced the cluster's stop. It must not block.
   */
  public synchronized void setClusterStopListener(Runnable listener) {
    clusterStopListener = listener;
    if (isClusterStopRequested) {
      listener.run();
    }
  }

  public boolean isClusterStopRequested() {
    return isClusterStopRequested;
  }

  boolean isGateBypassed() {
    return isGateBypassed || isClusterStopRequested();
  }

  synchronized void requestClusterStop() {
    if (!isClusterStopRequested) {
      isClusterStopRequested = true;
      clusterStopListener.run();
    }
  }
}
