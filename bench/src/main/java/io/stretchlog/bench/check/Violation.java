package io.stretchlog.bench.check;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The defects that the checker reports. */
public enum Violation {
  ACKNOWLEDGED_MISSING,
  UNEXPECTED_RECORD,
  ACK_DIGEST_MISMATCH,
  OFFSET_NOT_CONTIGUOUS,
  CORRUPT_RECORD,
  DUPLICATE_ID,
  DUPLICATE_UNKNOWN_ID,
  PRODUCER_ORDER,
  CONSUMED_DIFFERS_FROM_LOG,
  SKIPPED_BY_GROUP,
  NOT_DELIVERED_TO_GROUP,
  COMMITTED_OFFSET_DECREASED,
  ACK_WHILE_ISOLATED,
  ACK_WAIT_EXCEEDED,
  DELIVERY_DELAY_EXCEEDED;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
