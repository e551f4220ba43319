package io.stretchlog.bench.light;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchQueueTest {
  @ParameterizedTest
  @CsvSource({"DUPLICATE_SEQUENCE_NUMBER, true", "INVALID_RECORD, false"})
  void duplicateIsTheOnlyErrorThatCountsAsSuccess(Errors error, boolean expectedSuccess) {
    BatchQueue queue = new BatchQueue(new TopicPartition("events", 0));
    List<Boolean> successes = new ArrayList<>();
    queue.appendRecord(null, new byte[1], (_, failure) -> successes.add(failure == null), 0);
    Objects.requireNonNull(queue.findUnsentBatch(0)).complete(-1, error);
    assertThat(successes).containsExactly(expectedSuccess);
  }
}
