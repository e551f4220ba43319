package io.stretchlog.kafka.network;

import org.apache.kafka.common.protocol.MessageUtil;

/**
 * Computes, in linear time, the work of filling one of Kafka's {@code
 * ImplicitLinkedHashCollection}s. They probe linearly, and grow by removing each element, which
 * probes again for every later element of its run of occupied slots.
 */
final class ProbingCost {
  private static final int MIN_CAPACITY = 5;

  private ProbingCost() {}

  /** Returns the steps for a parsed array or for a response's table, whichever takes more. */
  static long estimateSteps(int[] hashCodes) {
    int preallocatedCount = Math.min(hashCodes.length, MessageUtil.MAX_PREALLOCATED_ARRAY_CAPACITY);
    return Math.max(
        estimateSteps(hashCodes, 2 * preallocatedCount + 1),
        estimateSteps(hashCodes, MIN_CAPACITY));
  }

  private static long estimateSteps(int[] hashCodes, int initialCapacity) {
    long stepCount = 0;
    int capacity = initialCapacity;
    for (; capacity / 2 <= hashCodes.length; capacity = 2 * capacity + 1) {
      stepCount += countSteps(hashCodes, capacity / 2 - 1, capacity, true);
    }
    return stepCount + countSteps(hashCodes, hashCodes.length, capacity, false);
  }

  private static long countSteps(int[] hashCodes, int keyCount, int capacity, boolean isEmptied) {
    int[] keyCountsBySlot = new int[capacity];
    for (int index = 0; index < keyCount; index++) {
      keyCountsBySlot[(hashCodes[index] & Integer.MAX_VALUE) % capacity]++;
    }
    long stepCount = 0;
    long displacedCount = 0;
    long runLength = 0;
    long runProbeCount = 0;
    // The last run can wrap around.
    for (int slot = 0; slot < capacity || runLength > 0; slot++) {
      displacedCount += keyCountsBySlot[slot % capacity];
      if (displacedCount > 0) {
        runLength++;
        runProbeCount += displacedCount--;
      } else {
        stepCount += isEmptied ? runProbeCount * (runLength + 1) / 2 : runProbeCount;
        runLength = 0;
        runProbeCount = 0;
      }
    }
    return stepCount;
  }
}
