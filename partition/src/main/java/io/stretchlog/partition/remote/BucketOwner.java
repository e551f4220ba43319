package io.stretchlog.partition.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.FeatureLevel;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The object that says which cluster may change a region's objects. It is text, in lines of {@code
 * key=value}, so that an operator can read it.
 *
 * @param claimId random for each claim and each release of deletions. When it changes, replicas
 *     compare their objects again.
 * @param position of the newest metadata that the owner's brokers have seen; empty after a claim
 * @param isContested two histories of the cluster have used this claim, so neither owns the bucket
 * @param holdsDeletions the whole cluster has started since the claim, so it may be a copy whose
 *     original needs the earlier objects
 * @param recordsColdStarts {@code position} has feature level 3, so the metadata records each later
 *     start of the whole cluster
 */
public record BucketOwner(
    long claimId,
    String instanceId,
    Wire.MetadataPosition position,
    boolean isContested,
    boolean holdsDeletions,
    boolean recordsColdStarts) {
  public static final String KEY = "owner";

  private static final String FORMAT =
      "claim_id=%s\n"
          + "instance_id=%s\n"
          + "history_id=%s\n"
          + "branch_id=%s\n"
          + "branch_start_version=%s\n"
          + "version=%s\n"
          + "is_contested=%s\n";

  /** Only feature level 3 records a start of the whole cluster, so 0.3.0 never reads this line. */
  private static final String HOLD_LINE = "holds_deletions=true\n";

  /** Likewise. */
  private static final String COLD_STARTS_LINE = "records_cold_starts=true\n";

  private static final Pattern PATTERN =
      Pattern.compile(
          FORMAT.replace("%s", "(.*)") + "(" + HOLD_LINE + ")?(" + COLD_STARTS_LINE + ")?");

  public static BucketOwner createClaim(long claimId, String instanceId) {
    return new BucketOwner(
        claimId,
        instanceId,
        Wire.MetadataPosition.getDefaultInstance(),
        /* isContested= */ false,
        /* holdsDeletions= */ false,
        /* recordsColdStarts= */ false);
  }

  BucketOwner withPosition(MetadataImage image, boolean startsHold) {
    return new BucketOwner(
        claimId,
        instanceId,
        image.encodePosition(),
        isContested,
        holdsDeletions || startsHold,
        image.getFeatureLevel() >= FeatureLevel.LEVEL_3);
  }

  /** Keeps the position, so that no other copy of the cluster can become the owner. */
  public BucketOwner releaseDeletions(long newClaimId) {
    return new BucketOwner(
        newClaimId,
        instanceId,
        position,
        isContested,
        /* holdsDeletions= */ false,
        recordsColdStarts);
  }

  BucketOwner toContested() {
    return new BucketOwner(
        claimId, instanceId, position, /* isContested= */ true, holdsDeletions, recordsColdStarts);
  }

  public byte[] encode() {
    return (FORMAT
            + (holdsDeletions ? HOLD_LINE : "")
            + (recordsColdStarts ? COLD_STARTS_LINE : ""))
        .formatted(
            claimId,
            instanceId,
            position.getHistoryId(),
            position.getBranchId(),
            position.getBranchStartVersion(),
            position.getVersion(),
            isContested)
        .getBytes(UTF_8);
  }

  /** Returns null unless {@code content} is a result of {@link #encode}. */
  public static @Nullable BucketOwner parse(byte[] content) {
    Matcher fields = PATTERN.matcher(new String(content, UTF_8));
    if (!fields.matches()) {
      return null;
    }
    try {
      return new BucketOwner(
          Long.parseLong(fields.group(1)),
          fields.group(2),
          Wire.MetadataPosition.newBuilder()
              .setHistoryId(Long.parseLong(fields.group(3)))
              .setBranchId(Long.parseLong(fields.group(4)))
              .setBranchStartVersion(Long.parseLong(fields.group(5)))
              .setVersion(Long.parseLong(fields.group(6)))
              .build(),
          !fields.group(7).equals("false"),
          fields.group(8) != null,
          fields.group(9) != null);
    } catch (NumberFormatException _) {
      return null;
    }
  }
}
