package io.stretchlog.storage;

import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.disk.AtomicFiles;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.proto.IdentityRecord;
import io.stretchlog.storage.wal.WalRecovery;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reads and creates the identity of a data directory. All methods block. */
public final class DataDirectory {
  private static final String IDENTITY_PATH = "identity";

  private DataDirectory() {}

  /** Returns the identity, or null if the directory has none. */
  public static @Nullable DiskIdentity readIdentity(Disk disk) throws IOException {
    IdentityRecord record = readRecord(disk);
    return record == null
        ? null
        : new DiskIdentity(
            record.getClusterId(), record.getNodeId(), record.getRegion(), record.getDiskId());
  }

  /** Returns the format version; that of a new directory if the directory has no identity. */
  public static int readFormatVersion(Disk disk) throws IOException {
    IdentityRecord record = readRecord(disk);
    return record == null ? FormatVersion.INITIAL : record.getFormatVersion();
  }

  private static @Nullable IdentityRecord readRecord(Disk disk) throws IOException {
    if (!disk.exists(IDENTITY_PATH)) {
      return null;
    }
    byte[] payload = AtomicFiles.readFirstIntact(disk, IDENTITY_PATH);
    if (payload == null) {
      throw createUnknownOwnerError(disk, "a corrupt identity file");
    }
    IdentityRecord record = IdentityRecord.parseFrom(payload);
    if (record.getFormatVersion() < FormatVersion.INITIAL
        || record.getFormatVersion() > FormatVersion.MAX_SUPPORTED) {
      throw new IOException(
          "Data directory %s has format version %d, but this release reads versions %d to %d"
              .formatted(
                  disk,
                  record.getFormatVersion(),
                  FormatVersion.INITIAL,
                  FormatVersion.MAX_SUPPORTED));
    }
    return record;
  }

  /**
   * Returns the identity, after creating one with a random disk id if the directory has none.
   *
   * @throws IOException if the directory belongs to another cluster, node or region
   */
  public static DiskIdentity initialize(
      Disk disk, String clusterId, int nodeId, String region, RandomGenerator random)
      throws IOException {
    DiskIdentity identity = readIdentity(disk);
    if (identity == null) {
      identity = format(disk, new DiskIdentity(clusterId, nodeId, region, createDiskId(random)));
    }
    requireEqual(disk, "cluster", identity.clusterId(), clusterId);
    requireEqual(disk, "node", identity.nodeId(), nodeId);
    requireEqual(disk, "region", identity.region(), region);
    return identity;
  }

  /**
   * Gives the directory exactly the identity {@code expected}, unless it already has it.
   *
   * @throws IOException if the directory has any other identity
   */
  public static void initialize(Disk disk, DiskIdentity expected) throws IOException {
    DiskIdentity identity = readIdentity(disk);
    requireEqual(disk, "identity", identity == null ? format(disk, expected) : identity, expected);
  }

  /**
   * Stores a value of the {@link SmallFileStore}, unless the directory already has an identity.
   * Returns whether the directory has a value of that name.
   */
  public static boolean writeInitialValue(Disk disk, String name, byte[] value) throws IOException {
    if (readIdentity(disk) == null) {
      try (Closeable _ = disk.lock()) {
        AtomicFiles.replace(disk, SmallFiles.toPath(name), List.of(value).iterator());
      }
    }
    return disk.exists(SmallFiles.toPath(name));
  }

  private static DiskIdentity format(Disk disk, DiskIdentity identity) throws IOException {
    try (Closeable _ = disk.lock()) {
      DiskIdentity concurrent = readIdentity(disk);
      if (concurrent != null) {
        return concurrent;
      }
      if (WalRecovery.hasWal(disk)) {
        throw createUnknownOwnerError(disk, "data but no identity file");
      }
      // Written first, so that a missing checkpoint file beside an identity means damage.
      new CheckpointFile(disk, 0).rewrite(WalRecovery.createInitialCheckpoint());
      writeIdentity(disk, identity, FormatVersion.INITIAL);
      return identity;
    }
  }

  /** Returns {@code identity} with a new random disk id. */
  static DiskIdentity renewDiskId(DiskIdentity identity, RandomGenerator random) {
    long diskId;
    do {
      diskId = createDiskId(random);
    } while (diskId == identity.diskId());
    return new DiskIdentity(identity.clusterId(), identity.nodeId(), identity.region(), diskId);
  }

  /** Stores two copies, because nothing else says whose data the directory holds. */
  static void writeIdentity(Disk disk, DiskIdentity identity, int formatVersion)
      throws IOException {
    byte[] payload =
        IdentityRecord.newBuilder()
            .setFormatVersion(formatVersion)
            .setClusterId(identity.clusterId())
            .setNodeId(identity.nodeId())
            .setRegion(identity.region())
            .setDiskId(identity.diskId())
            .build()
            .toByteArray();
    AtomicFiles.replace(disk, IDENTITY_PATH, List.of(payload, payload).iterator());
  }

  /** Copies the identity file, so that an operator can reinstate it. */
  static void savePreviousIdentity(Disk disk) throws IOException {
    byte[] payload = Objects.requireNonNull(readRecord(disk)).toByteArray();
    AtomicFiles.replace(disk, IDENTITY_PATH + ".previous", List.of(payload, payload).iterator());
  }

  private static long createDiskId(RandomGenerator random) {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  private static void requireEqual(Disk disk, String name, Object stored, Object configured)
      throws IOException {
    if (!stored.equals(configured)) {
      throw new IOException(
          "Data directory %s belongs to %s %s, but this node is configured with %s %s"
              .formatted(disk, name, stored, name, configured));
    }
  }

  private static IOException createUnknownOwnerError(Disk disk, String finding) {
    return new IOException(
        "Data directory %s has %s. Move its content away to rejoin with an empty disk"
            .formatted(disk, finding));
  }
}
