package io.stretchlog.agent;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.transport.FeatureLevel;
import java.util.concurrent.CompletableFuture;

/** The two ways in which a process stops without the gate. Thread-safe. */
public final class StopControl {
  private final CompletableFuture<Boolean> clusterStop = new CompletableFuture<>();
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

  /** Blocks until a controller has announced that the whole cluster stops. */
  public void awaitClusterStop() {
    clusterStop.join();
  }

  public boolean isClusterStopRequested() {
    return clusterStop.isDone();
  }

  boolean isGateBypassed() {
    return isGateBypassed || isClusterStopRequested();
  }

  void requestClusterStop() {
    clusterStop.complete(true);
  }
}
