package io.stretchlog.metadata;

import io.stretchlog.metadata.wire.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ancestry of a metadata image. Versions alone do not identify an image: a second {@code init}
 * and a restore of the whole cluster both reuse them. So the first change of each controller leader
 * starts a branch with a random id, and a version and its branch identify an image.
 */
public final class MetadataHistory {
  /** A recovery of the controllers continues at a multiple of this version, or above it. */
  public static final long VERSIONS_PER_EPOCH = 1_000_000_000_000L;

  static final MetadataHistory EMPTY = new MetadataHistory(List.of(), 0, 0, Branch.NONE, List.of());

  // Settings, because every release preserves those that it does not know.
  static final String BRANCHES_KEY = "cluster/history";
  static final String RECOVERY_VERSION_KEY = "cluster/recovery_version";
  static final String RESTORE_VERSION_KEY = "cluster/restore_version";
  static final String COLD_START_KEY = "cluster/cold_start";

  static final String RECOVERY_SOURCE_KEY = "cluster/recovery_source";
  private static final int MAX_BRANCH_COUNT = 128;

  /** The id of the entry that stands for the branches beyond {@link #MAX_BRANCH_COUNT}. */
  private static final long PRUNED_ID = -1;

  /** How a node's copy of the metadata relates to an image. */
  public enum Relation {
    /** The image equals the copy or descends from it. */
    ANCESTOR,
    /** The copy has a higher version, and may descend from the image. */
    AHEAD,
    /** The copy predates a recovery of the controllers, whose image replaces it. */
    SUPERSEDED,
    /** Neither descends from the other. */
    DIVERGED
  }

  private record Branch(long startVersion, long id) {
    static final Branch NONE = new Branch(0, 0);

    static Branch parse(String text) {
      int index = text.indexOf(':');
      return new Branch(
          Long.parseLong(text.substring(0, index)), Long.parseLong(text.substring(index + 1)));
    }

    String format() {
      return startVersion + ":" + id;
    }
  }

  /** Oldest first. The first is never pruned. */
  private final List<Branch> branches;

  private final long recoveryVersion;
  private final long restoreVersion;

  /** The latest branch that has started while no process of its base was known to run. */
  private final Branch coldStart;

  /** See {@link #findRecoverySource}. In ascending order, and at most one per epoch. */
  private final List<Wire.MetadataPosition> recoverySources;

  private MetadataHistory(
      List<Branch> branches,
      long recoveryVersion,
      long restoreVersion,
      Branch coldStart,
      List<Wire.MetadataPosition> recoverySources) {
    this.recoverySources = recoverySources;
    this.branches = branches;
    this.recoveryVersion = recoveryVersion;
    this.restoreVersion = restoreVersion;
    this.coldStart = coldStart;
  }

  static MetadataHistory parse(
      @Nullable String branches,
      @Nullable String recoveryVersion,
      @Nullable String restoreVersion,
      @Nullable String coldStart,
      @Nullable String recoverySources) {
    return new MetadataHistory(
        branches == null ? List.of() : Stream.of(branches.split(",")).map(Branch::parse).toList(),
        recoveryVersion == null ? 0 : Long.parseLong(recoveryVersion),
        restoreVersion == null ? 0 : Long.parseLong(restoreVersion),
        coldStart == null ? Branch.NONE : Branch.parse(coldStart),
        recoverySources == null
            ? List.of()
            : Stream.of(recoverySources.split(",")).map(MetadataHistory::parsePosition).toList());
  }

  /**
   * Returns whether the controllers have started from copied directories since {@code position}.
   */
  public boolean isRestoredSince(Wire.MetadataPosition position) {
    return position.getVersion() > 0 && position.getVersion() < restoreVersion;
  }

  /**
   * Returns whether the whole cluster has started since {@code position}. Every copy of a cluster
   * begins with such a start, and an exact copy cannot tell it from a restart.
   */
  public boolean isColdStartedSince(Wire.MetadataPosition position) {
    return position.getVersion() > 0 && position.getVersion() < coldStart.startVersion();
  }

  /** Returns the random id of the latest start of the whole cluster, or 0. */
  public long getColdStartId() {
    return coldStart.id();
  }

  static String formatColdStart(long startVersion, long branchId) {
    return new Branch(startVersion, branchId).format();
  }

  /** Returns the id of the first branch; 0 until a leader of release 0.2.1 has made a change. */
  public long getId() {
    return branches.isEmpty() ? 0 : branches.getFirst().id();
  }

  /** Returns the id of the latest branch, or 0. */
  public long getBranchId() {
    return branches.isEmpty() ? 0 : branches.getLast().id();
  }

  /** Returns the setting after a branch with the positive {@code id} has started. */
  String formatWithBranch(long startVersion, long id) {
    List<Branch> extended = new ArrayList<>(branches);
    extended.add(new Branch(startVersion, id));
    if (extended.size() > MAX_BRANCH_COUNT) {
      extended.remove(2);
      extended.set(1, new Branch(extended.get(1).startVersion(), PRUNED_ID));
    }
    return extended.stream().map(Branch::format).collect(Collectors.joining(","));
  }

  Wire.MetadataPosition encodePosition(long version) {
    return Wire.MetadataPosition.newBuilder()
        .setHistoryId(getId())
        .setBranchId(getBranchId())
        .setBranchStartVersion(branches.isEmpty() ? 0 : branches.getLast().startVersion())
        .setVersion(version)
        .build();
  }

  /**
   * Returns the newest copy, of the epoch of {@code version} or else of an earlier one, whose
   * placements a recovery of the controllers has taken over; or null.
   */
  public Wire.@Nullable MetadataPosition findRecoverySource(long version) {
    return recoverySources.reversed().stream()
        .filter(source -> getEpoch(source.getVersion()) <= getEpoch(version))
        .findFirst()
        .orElse(null);
  }

  /** Returns the setting in which {@code source} replaces the recovery source of its epoch. */
  String formatWithRecoverySource(Wire.MetadataPosition source) {
    return Stream.concat(
            recoverySources.stream()
                .filter(other -> getEpoch(other.getVersion()) != getEpoch(source.getVersion())),
            Stream.of(source))
        .sorted(Comparator.comparingLong(Wire.MetadataPosition::getVersion))
        .map(MetadataHistory::formatPosition)
        .collect(Collectors.joining(","));
  }

  private static long getEpoch(long version) {
    return version / VERSIONS_PER_EPOCH;
  }

  private static String formatPosition(Wire.MetadataPosition position) {
    return "%d:%d:%d:%d"
        .formatted(
            position.getHistoryId(),
            position.getBranchId(),
            position.getBranchStartVersion(),
            position.getVersion());
  }

  private static Wire.MetadataPosition parsePosition(String text) {
    long[] fields = Stream.of(text.split(":")).mapToLong(Long::parseLong).toArray();
    return Wire.MetadataPosition.newBuilder()
        .setHistoryId(fields[0])
        .setBranchId(fields[1])
        .setBranchStartVersion(fields[2])
        .setVersion(fields[3])
        .build();
  }

  /** Compares {@code copy} with the image that has this history and {@code version}. */
  Relation compareCopy(Wire.MetadataPosition copy, long version) {
    if (copy.getVersion() == 0) {
      return Relation.ANCESTOR;
    }
    // Earlier releases record no recovery, but start an epoch.
    long lastRecoveryVersion = Math.max(recoveryVersion, version - version % VERSIONS_PER_EPOCH);
    boolean isOtherHistory =
        copy.getHistoryId() != 0 && getId() != 0 && copy.getHistoryId() != getId();
    if (copy.getVersion() < lastRecoveryVersion) {
      // A recovery from a copy without branches starts a history, whose id proves nothing.
      return isOtherHistory && branches.getFirst().startVersion() < lastRecoveryVersion
          ? Relation.DIVERGED
          : Relation.SUPERSEDED;
    }
    if (isOtherHistory) {
      return Relation.DIVERGED;
    }
    if (copy.getBranchStartVersion() > version) {
      return Relation.AHEAD;
    }
    long branchId = findBranch(copy.getVersion()).id();
    if (branchId != PRUNED_ID && branchId != copy.getBranchId()) {
      return Relation.DIVERGED;
    }
    return copy.getVersion() > version ? Relation.AHEAD : Relation.ANCESTOR;
  }

  /**
   * Returns whether the branch of {@code version} is known, so that a comparison proves descent.
   */
  boolean isBranchKnown(long version) {
    return findBranch(version).id() != PRUNED_ID;
  }

  private Branch findBranch(long version) {
    return branches.reversed().stream()
        .filter(branch -> branch.startVersion() <= version)
        .findFirst()
        .orElse(Branch.NONE);
  }
}
