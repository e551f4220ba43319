package io.stretchlog.storage.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.storage.TestBatches;
import io.stretchlog.storage.api.BatchRange;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectFormatTest {
  @Test
  void returnsIdenticalBatchesOfAnySize() throws IOException {
    List<StoredBatch> batches =
        List.of(
            new StoredBatch(8, TestBatches.createCompressible(4, 70, 900, 1)),
            new StoredBatch(12, TestBatches.create(1, 90, 3 << 20, 2)),
            new StoredBatch(20, TestBatches.createCompressible(2, 80, 100, 3)));
    ObjectBuilder.EncodedObject encoded = encodeObject(batches, 25);
    RemoteObject object = encoded.object();

    assertThat(RemoteObject.parseName(object.formatName())).isEqualTo(object);
    assertThat(object.toBatchRange()).isEqualTo(new BatchRange(10, 25, 90, (3 << 20) + 1_195));
    assertThat(decodeObject(object, joinParts(encoded)))
        .map(TestBatches::serialize)
        .containsExactlyElementsOf(batches.stream().map(TestBatches::serialize).toList());
  }

  @Test
  void coversARangeWithoutBatches() throws IOException {
    ObjectBuilder.EncodedObject encoded = encodeObject(List.of(), 25);

    assertThat(RemoteObject.parseName(encoded.object().formatName())).isEqualTo(encoded.object());
    assertThat(decodeObject(encoded.object(), joinParts(encoded))).isEmpty();
  }

  @Test
  void detectsEveryFlippedByteAndTheContentOfAnotherObject() {
    List<StoredBatch> batches =
        List.of(new StoredBatch(10, TestBatches.createCompressible(1, 70, 1_100, 1)));
    ObjectBuilder.EncodedObject encoded = encodeObject(batches, 11);
    for (int position = 0; position < encoded.object().storedBytes(); position++) {
      byte[] content = joinParts(encoded);
      content[position] ^= 1;
      assertThatThrownBy(() -> decodeObject(encoded.object(), content))
          .isInstanceOf(IOException.class);
    }

    RemoteObject other =
        RemoteObject.parseName(encoded.object().formatName().replace("7.v1", "8.v1"));
    assertThatThrownBy(() -> decodeObject(other, joinParts(encoded))).hasMessageContaining("index");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "owner",
        "00000000000000000010_10_5_9_99_1_0000000000000001_0000000000000002.v1",
        "00000000000000000010_11_5_9_31_1_0000000000000001_0000000000000002.v1",
        "00000000000000000010_011_5_9_99_1_0000000000000001_0000000000000002.v1",
        "00000000000000000010_11_5_9_9999999999_1_0000000000000001_0000000000000002.v1",
        "00000000000000000010_11_5_9_99_1_0000000000000001_0000000000000002.v2"
      })
  void ignoresOtherNames(String name) {
    assertThat(RemoteObject.parseName(name)).isNull();
  }

  private static ObjectBuilder.EncodedObject encodeObject(
      List<StoredBatch> batches, long toOffset) {
    ObjectBuilder builder = new ObjectBuilder(10, 1_024);
    builder.addBatches(new ReadResult(batches, toOffset));
    return builder.buildObject(-5, 7);
  }

  private static byte[] joinParts(ObjectBuilder.EncodedObject encoded) {
    ByteBuffer content = ByteBuffer.allocate(encoded.object().storedBytes());
    encoded.parts().forEach(content::put);
    return content.array();
  }

  private static List<StoredBatch> decodeObject(RemoteObject object, byte[] content)
      throws IOException {
    byte[] index =
        Arrays.copyOfRange(content, content.length - object.getIndexBytes(), content.length);
    List<StoredBatch> batches = new ArrayList<>();
    for (ObjectIndex.Block block : ObjectIndex.parse(object, index).blocks()) {
      batches.addAll(block.decodeBatches(content, 0));
    }
    return batches;
  }
}
