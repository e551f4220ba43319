package io.stretchlog.kafka.loop;

import io.stretchlog.health.HealthView;
import io.stretchlog.metadata.MetadataSource;

/** The metadata and the health as one loop sees them. Confined to that loop. */
public interface ClusterState {
  MetadataSource getMetadata();

  HealthView getHealth();

  /**
   * Applies the changes that the core loop has made before this call, and calls their listeners.
   * Whatever was acknowledged to any client before then is visible afterwards.
   */
  void catchUp();

  /** Runs {@code change} on this loop, in order with the others. Call it on the core loop. */
  void applyChange(Runnable change);

  /** Returns whether this loop must start no request, because its state may be outdated. */
  boolean isBrokerStalled();

  /** The core loop's own state, which is always current. */
  record Direct(MetadataSource getMetadata, HealthView getHealth) implements ClusterState {
    @Override
    public void catchUp() {}

    @Override
    public void applyChange(Runnable change) {
      change.run();
    }

    @Override
    public boolean isBrokerStalled() {
      return false;
    }
  }
}
