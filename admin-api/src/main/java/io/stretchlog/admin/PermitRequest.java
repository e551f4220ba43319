package io.stretchlog.admin;

import java.time.Duration;
import java.util.Objects;

/**
 * The body of {@code POST /v1/permits}. Repeating a request returns the node's open permit.
 *
 * @param wipesDisk whether the node will return without its data, or not at all
 * @param isRestart true to have the region's supervisor restart the node; false if the caller stops
 *     it
 */
public record PermitRequest(int nodeId, boolean wipesDisk, boolean isRestart, String reason) {
  /** A request expires if its requester does not poll or repeat it for this long. */
  public static final Duration LEASE_DURATION = Duration.ofSeconds(30);

  public PermitRequest {
    reason = Objects.requireNonNullElse(reason, "");
  }
}
