package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.KeyedResults;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntArrayList;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.CompactArrayOf;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request whose keys would make Kafka's hash tables slow, before Kafka's parser fills
 * them. The client chooses the hash codes, and n colliding keys cost up to n^3 steps.
 */
final class KeyCollisionGuard {
  /** Admits 10,000 names with consecutive hexadecimal suffixes. A step takes about 1 ns. */
  private static final long MAX_STEP_COUNT = 500_000_000;

  /** A table of at most this many keys is fast whatever their hash codes. */
  private static final int SMALL_KEY_COUNT = 16;

  private final ApiKeys api;
  private final Map<String, List<String>> keyFieldsByArray;
  private final ByteBuffer bytes;

  /** The hash code of the latest value of each field. */
  private final Map<String, Integer> hashCodesByField = new HashMap<>();

  private final Int2IntCounterMap partitionCountsByHashCode = new Int2IntCounterMap(0);

  /**
   * The response to OffsetDelete has one table for all entries of a topic. By its name's hash code.
   */
  private final Map<Integer, IntArrayList> mergedHashCodes = new HashMap<>();

  private @Nullable TemporaryNames temporaryNames;
  private long elementCount;
  private long stepCount;
  private boolean isFinished;

  private KeyCollisionGuard(
      ApiKeys api, Map<String, List<String>> keyFieldsByArray, ByteBuffer bytes) {
    this.api = api;
    this.keyFieldsByArray = keyFieldsByArray;
    this.bytes = bytes;
  }

  /**
   * Checks a request's body, without changing the position of {@code bytes}. Returns the names that
   * its parser must replace, if any.
   *
   * @throws RuntimeException if it is malformed or too costly
   */
  static @Nullable TemporaryNames checkRequest(ApiKeys api, short version, ByteBuffer bytes) {
    Map<String, List<String>> keyFieldsByArray = KeyedArrays.getKeyFieldsByArray(api);
    if (!keyFieldsByArray.isEmpty() || api == ApiKeys.LIST_OFFSETS) {
      var guard = new KeyCollisionGuard(api, keyFieldsByArray, bytes.duplicate());
      guard.readValue("", api.messageType.requestSchemas()[version]);
      guard.mergedHashCodes.values().forEach(merged -> guard.countTable(merged.toIntArray()));
      return guard.temporaryNames;
    }
    return null;
  }

  private void readValue(String fieldName, Type type) {
    if (type instanceof Schema schema) {
      for (BoundField field : schema.fields()) {
        if (!isFinished) {
          readValue(field.def.name, field.def.type);
        }
      }
    } else if (type instanceof TaggedFields) {
      for (int count = ByteUtils.readUnsignedVarint(bytes); count > 0; count--) {
        countElements(1);
        ByteUtils.readUnsignedVarint(bytes);
        int size = ByteUtils.readUnsignedVarint(bytes);
        bytes.position(bytes.position() + Objects.checkIndex(size, bytes.remaining() + 1));
      }
    } else if (type.isArray()) {
      readArray(fieldName, type);
    } else {
      Object value = type.read(bytes);
      if (!(value instanceof ByteBuffer) && !fieldName.equals("records")) {
        hashCodesByField.put(fieldName, Objects.hashCode(value));
      }
      if (api == ApiKeys.LIST_OFFSETS && fieldName.equals("partition_index")) {
        // ListOffsetsRequest has a HashSet of TopicPartition, which is not Comparable.
        countSteps(
            4L
                * partitionCountsByHashCode.getAndIncrement(
                    computeHashCode(List.of("partition_index", "name"))));
      }
    }
  }

  private void readArray(String fieldName, Type type) {
    int count =
        Math.max(
            0,
            type instanceof CompactArrayOf
                ? ByteUtils.readUnsignedVarint(bytes) - 1
                : bytes.getInt());
    countElements(count);
    List<String> keyFields = keyFieldsByArray.get(fieldName);
    boolean isFirstArray = elementCount == count;
    if (keyFields != null
        && count <= SMALL_KEY_COUNT
        && keyFieldsByArray.size() == 1
        && isFirstArray) {
      isFinished = true;
      return;
    }
    TemporaryNames names =
        isFirstArray
                && count > MessageUtil.MAX_PREALLOCATED_ARRAY_CAPACITY
                && keyFields != null
                && TemporaryNames.supportsApi(api)
            ? new TemporaryNames()
            : null;
    int[] hashCodes = new int[keyFields == null ? 0 : count];
    Type elementType = type.arrayElementType().orElseThrow();
    for (int index = 0; index < count; index++) {
      // An element's own fields precede its nested arrays, which can reuse their names.
      int start = bytes.position();
      if (keyFields != null) {
        hashCodes[index] = readKey(elementType, keyFields);
        if (names != null) {
          names.addEndPosition(bytes.position());
          // Equal hash codes still count, because they are slow in the handlers' maps too.
          hashCodes[index] = KeyedResults.spreadHashCode(hashCodes[index]);
          temporaryNames = names;
        }
        bytes.position(start);
      }
      readValue(fieldName, elementType);
    }
    if (api == ApiKeys.OFFSET_DELETE && fieldName.equals("partitions")) {
      IntArrayList merged =
          mergedHashCodes.computeIfAbsent(
              computeHashCode(List.of("name")), _ -> new IntArrayList());
      Arrays.stream(hashCodes).forEach(merged::addInt);
    } else {
      countTable(hashCodes);
    }
  }

  private void countTable(int[] hashCodes) {
    if (hashCodes.length > SMALL_KEY_COUNT) {
      countSteps(ProbingCost.estimateSteps(hashCodes));
    }
  }

  private int readKey(Type elementType, List<String> keyFields) {
    if (!(elementType instanceof Schema schema)) {
      return elementType.read(bytes).hashCode();
    }
    keyFields.forEach(hashCodesByField::remove);
    for (BoundField field : schema.fields()) {
      if (!keyFields.contains(field.def.name)) {
        break;
      }
      readValue(field.def.name, field.def.type);
    }
    return computeHashCode(keyFields);
  }

  /** Combines the fields as Kafka's generated classes do. A version's absent field counts as 0. */
  private int computeHashCode(List<String> fieldNames) {
    int hashCode = 0;
    for (String fieldName : fieldNames) {
      hashCode = 31 * hashCode + hashCodesByField.getOrDefault(fieldName, 0);
    }
    return hashCode;
  }

  private void countElements(int count) {
    elementCount += count;
    if (elementCount > RequestParser.MAX_FIELD_COUNT) {
      throw new InvalidRequestException(
          "request has more than " + RequestParser.MAX_FIELD_COUNT + " fields");
    }
  }

  private void countSteps(long count) {
    stepCount += count;
    if (stepCount > MAX_STEP_COUNT) {
      throw new InvalidRequestException(
          api + " request has too many equal or adjacent keys: remove repetitions, or split it");
    }
  }
}
