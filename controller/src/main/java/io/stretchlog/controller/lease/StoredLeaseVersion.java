package io.stretchlog.controller.lease;

import io.stretchlog.agent.lease.LeaseGrantor;
import io.stretchlog.metadata.LeaseVersion;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node;
import io.stretchlog.storage.SmallFileStore;
import io.stretchlog.storage.Storage;
import io.stretchlog.transport.NodeInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;

/**
 * The lease version that a controller grants. It has its own file, because a controller that
 * restarts without a leader applies only part of its log. An empty or restored disk grants nothing
 * until it has caught up.
 */
public final class StoredLeaseVersion implements LeaseGrantor.Owner {
  private static final String FILE_NAME = "lease-version";

  private final NodeInfo localNode;
  private final SmallFileStore files;
  private OptionalLong grantVersion = OptionalLong.empty();
  private long durableVersion;

  /** Reads the file, unless the directory is a copy; blocks. */
  public StoredLeaseVersion(NodeInfo localNode, MetadataSource metadata, Storage storage)
      throws IOException {
    this.localNode = localNode;
    files = storage.getSmallFiles();
    byte[] content = storage.isUnverifiedCopy() ? null : files.read(FILE_NAME);
    if (content != null) {
      durableVersion = ByteBuffer.wrap(content).getLong();
      grantVersion = OptionalLong.of(durableVersion);
    }
    metadata.addListener((_, image, _) -> storeVersion(image));
  }

  @Override
  public OptionalLong findGrantVersion() {
    return grantVersion;
  }

  @Override
  public long getConfirmedVersion() {
    return durableVersion;
  }

  private void storeVersion(MetadataImage image) {
    long version = LeaseVersion.readFrom(image);
    if (grantVersion.isPresent() ? version > grantVersion.getAsLong() : canStartGranting(image)) {
      grantVersion = OptionalLong.of(version);
      files.write(
          FILE_NAME,
          ByteBuffer.allocate(Long.BYTES).putLong(version).array(),
          () -> durableVersion = version);
    }
  }

  private boolean canStartGranting(MetadataImage image) {
    Node self = image.findNode(localNode.nodeId());
    return LeaseVersion.isEnabled(image)
        && self != null
        && self.incarnation() == localNode.incarnation();
  }
}
