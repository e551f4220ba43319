package io.stretchlog.kafka.produce;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.jspecify.annotations.Nullable;

/** The invalid records of one batch, for the response's {@code record_errors}. Reusable. */
final class RecordErrors {
  /** Bounds the response: a small compressed request can hold millions of records. */
  private static final int MAX_COUNT_PER_REQUEST = 1_000;

  private final List<BatchIndexAndErrorMessage> errors = new ArrayList<>();
  private @Nullable ApiException batchError;
  private int remainingCount;

  void startRequest() {
    remainingCount = MAX_COUNT_PER_REQUEST;
  }

  void startBatch() {
    errors.clear();
    batchError = null;
  }

  /** Adds an error, and throws the batch's error once the request has reached its limit. */
  void addError(int recordIndex, ApiException error) {
    errors.add(
        new BatchIndexAndErrorMessage()
            .setBatchIndex(recordIndex)
            .setBatchIndexErrorMessage(error.getMessage()));
    // As in Kafka, an invalid timestamp determines the batch's error code.
    if (batchError == null || error instanceof InvalidTimestampException) {
      batchError = error;
    }
    if (--remainingCount <= 0) {
      throwIfNotEmpty();
    }
  }

  void throwIfNotEmpty() {
    if (batchError != null) {
      throw batchError;
    }
  }

  List<BatchIndexAndErrorMessage> toList() {
    return List.copyOf(errors);
  }
}
