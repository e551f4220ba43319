package io.stretchlog.cli.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * What MirrorMaker preserves of a record.
 *
 * @param checksum covers the key, the value and the headers
 */
record Fingerprint(long timestamp, long checksum) {
  static Fingerprint computeFingerprint(ConsumerRecord<byte[], byte[]> record) {
    CRC32C checksum = new CRC32C();
    addField(checksum, record.key());
    addField(checksum, record.value());
    for (Header header : record.headers()) {
      addField(checksum, header.key().getBytes(UTF_8));
      addField(checksum, header.value());
    }
    return new Fingerprint(record.timestamp(), checksum.getValue());
  }

  private static void addField(CRC32C checksum, byte @Nullable [] field) {
    checksum.update(
        ByteBuffer.allocate(Integer.BYTES).putInt(0, field == null ? -1 : field.length));
    if (field != null) {
      checksum.update(field);
    }
  }

  /** MirrorMaker's producer gives the current time to a record without a timestamp. */
  boolean matchesCopy(Fingerprint copy) {
    return checksum == copy.checksum && (timestamp < 0 || timestamp == copy.timestamp);
  }
}
