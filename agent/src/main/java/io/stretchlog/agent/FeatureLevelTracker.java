package io.stretchlog.agent;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.transport.Release;
import io.stretchlog.transport.Transport;

/**
 * A node's part in an upgrade: it raises the format version for the metadata's target level, and
 * passes the feature level to the transport. Runs on the core loop.
 */
public final class FeatureLevelTracker {
  private final Transport transport;
  private final Storage storage;
  private final Release release;
  private int requestedLevel;

  public FeatureLevelTracker(Transport transport, Storage storage) {
    this.transport = transport;
    this.storage = storage;
    release = transport.getRelease();
  }

  /** Applies the levels of the current image and of every later one. */
  public void subscribeTo(MetadataSource metadata) {
    applyLevels(metadata.getImage());
    metadata.addListener((previous, image, delta) -> applyLevels(image));
  }

  public void extendReport(Wire.NodeReport.Builder report) {
    report.setRelease(
        Wire.ReleaseReport.newBuilder()
            .setVersion(release.version())
            .setMaxFeatureLevel(release.maxFeatureLevel())
            .setPreparedFeatureLevel(getPreparedLevel()));
  }

  private int getPreparedLevel() {
    return FormatVersion.toFeatureLevel(storage.getFormatVersion());
  }

  private void applyLevels(MetadataImage image) {
    transport.raiseFeatureLevel(image.getFeatureLevel());
    int targetLevel = Math.min(image.getTargetFeatureLevel(), release.maxFeatureLevel());
    if (targetLevel > Math.max(getPreparedLevel(), requestedLevel)) {
      requestedLevel = targetLevel;
      storage.raiseFormatVersion(FormatVersion.fromFeatureLevel(targetLevel), () -> {});
    }
  }
}
