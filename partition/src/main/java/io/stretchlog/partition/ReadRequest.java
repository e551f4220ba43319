package io.stretchlog.partition;

import org.apache.kafka.common.IsolationLevel;

/** The parameters of {@link PartitionClient#read}, and the consumer's isolation level. */
public record ReadRequest(long offset, int maxBytes, int maxWaitMillis, IsolationLevel isolation) {
  boolean isReadCommitted() {
    return isolation == IsolationLevel.READ_COMMITTED;
  }

  ReadRequest withoutWait() {
    return new ReadRequest(offset, maxBytes, 0, isolation);
  }
}
