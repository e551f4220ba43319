package io.stretchlog.replication.agent;

import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.Storage;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.Transport;

/** Applies the cluster's feature level to a node's transport and storage. Runs on the core loop. */
public final class FeatureLevelTracker {
  private final Transport transport;
  private final Storage storage;
  private boolean isFormatRaised;

  /**
   * Restores the level that the directory's format version proves. Create it before any service.
   */
  public FeatureLevelTracker(Transport transport, Storage storage) {
    this.transport = transport;
    this.storage = storage;
    isFormatRaised = storage.getFormatVersion() == DataDirectory.MAX_FORMAT_VERSION;
    if (isFormatRaised) {
      transport.raiseFeatureLevel(FeatureLevel.LEVEL_1);
    }
  }

  /** Applies the level of the current image and of every later one. */
  public void subscribeTo(MetadataSource metadata) {
    applyLevel(metadata.getImage().getFeatureLevel());
    metadata.addListener((previous, image, delta) -> applyLevel(image.getFeatureLevel()));
  }

  private void applyLevel(int level) {
    transport.raiseFeatureLevel(level);
    if (level >= FeatureLevel.LEVEL_1 && !isFormatRaised) {
      isFormatRaised = true;
      storage.raiseFormatVersion(() -> {});
    }
  }
}
