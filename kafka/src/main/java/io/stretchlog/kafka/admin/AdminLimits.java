package io.stretchlog.kafka.admin;

import io.stretchlog.kafka.routing.ClusterView;
import org.apache.kafka.common.errors.InvalidRequestException;

/** Bounds the admin requests whose entries each cost much more than their size. */
final class AdminLimits {
  /** The calls or results that one request can cause. */
  static final int MAX_RESULT_COUNT = 100_000;

  private static final int MAX_EXTRA_RESOURCE_COUNT = 10_000;

  private AdminLimits() {}

  /** For requests whose every entry is answered with a list of settings. */
  static void checkResourceCount(int resourceCount, ClusterView view) {
    checkCount(
        resourceCount,
        MAX_EXTRA_RESOURCE_COUNT + view.getImage().getTopics().size(),
        "topics or resources");
  }

  static void checkCount(long count, long maxCount, String unit) {
    if (count > maxCount) {
      throw new InvalidRequestException(
          "The request has more than " + maxCount + " " + unit + ": split it");
    }
  }
}
