package io.stretchlog.partition.producer;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A producer as snapshots and archive blocks store it: its id, a length byte and its state. */
final class EncodedProducer {
  final long id;

  /** A result of {@link ProducerState#encodeState}. */
  final byte[] state;

  EncodedProducer(long id, byte[] state) {
    this.id = id;
    this.state = state;
  }

  /** Returns {@code headerBytes} zeros, followed by {@code producers}. */
  static byte[] packProducers(int headerBytes, List<EncodedProducer> producers) {
    int size = headerBytes;
    for (EncodedProducer producer : producers) {
      size += Long.BYTES + Byte.BYTES + producer.state.length;
    }
    ByteBuffer packed = ByteBuffer.allocate(size).position(headerBytes);
    for (EncodedProducer producer : producers) {
      packed.putLong(producer.id).put((byte) producer.state.length).put(producer.state);
    }
    return packed.array();
  }

  static List<EncodedProducer> unpackProducers(ByteBuffer packed) {
    List<EncodedProducer> producers = new ArrayList<>();
    while (packed.hasRemaining()) {
      long id = packed.getLong();
      byte[] state = new byte[Byte.toUnsignedInt(packed.get())];
      packed.get(state);
      producers.add(new EncodedProducer(id, state));
    }
    return producers;
  }
}
