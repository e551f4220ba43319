package io.stretchlog.kafka.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;

/** Serializes a reply, with its size prefix, into direct memory. */
final class ReplyEncoder {
  /**
   * Netty allocates a larger buffer from the system, with a page fault per 4 KiB. A larger response
   * therefore has a buffer for each partition with at least {@link #MIN_SEPARATE_BYTES}.
   */
  private static final int MAX_POOLED_BYTES = 1 << 20;

  private static final int MIN_SEPARATE_BYTES = 64 << 10;

  private ReplyEncoder() {}

  static ByteBuf encodeToken(Reply.SaslToken token, ByteBufAllocator allocator) {
    byte[] bytes = token.bytes();
    return allocator
        .ioBuffer(Integer.BYTES + bytes.length)
        .writeInt(bytes.length)
        .writeBytes(bytes);
  }

  static ByteBuf encodeResponse(Reply.Response response, ByteBufAllocator allocator) {
    ApiMessage body = response.body();
    short version = response.version();
    boolean hasTaggedFields = ApiKeys.forId(body.apiKey()).responseHeaderVersion(version) > 0;
    ObjectSerializationCache cache = new ObjectSerializationCache();
    int size = Integer.BYTES + (hasTaggedFields ? 1 : 0) + body.size(cache, version);
    int frameSize = Integer.BYTES + size;
    boolean isSplit = frameSize > MAX_POOLED_BYTES;
    int fieldBytes = frameSize - (isSplit ? sumRecordBytes(body, MIN_SEPARATE_BYTES) : 0);
    ByteBuf fields = allocator.ioBuffer(fieldBytes, fieldBytes);
    try {
      ByteBuffer target = fields.internalNioBuffer(0, fieldBytes);
      target.putInt(size).putInt(response.correlationId());
      if (hasTaggedFields) {
        target.put((byte) 0);
      }
      Writer writer = new Writer(target, isSplit);
      body.write(writer, cache, version);
      fields.writerIndex(fieldBytes);
      return isSplit ? insertRecords(fields, writer.insertions, allocator) : fields.retain();
    } finally {
      fields.release();
    }
  }

  /** Returns the size of the records of the partitions that have at least {@code minBytes}. */
  static int sumRecordBytes(ApiMessage body, int minBytes) {
    int totalBytes = 0;
    if (body instanceof FetchResponseData fetch) {
      for (var topic : fetch.responses()) {
        for (var partition : topic.partitions()) {
          if (partition.records() instanceof ChunkRecords records
              && records.sizeInBytes() >= minBytes) {
            totalBytes += records.sizeInBytes();
          }
        }
      }
    }
    return totalBytes;
  }

  private static ByteBuf insertRecords(
      ByteBuf fields, List<Insertion> insertions, ByteBufAllocator allocator) {
    CompositeByteBuf frame = allocator.compositeDirectBuffer(Integer.MAX_VALUE);
    for (Insertion insertion : insertions) {
      int unreadBytes = fields.readableBytes() - insertion.followingFieldBytes();
      frame.addComponent(true, fields.readRetainedSlice(unreadBytes));
      int recordBytes = insertion.records().sizeInBytes();
      ByteBuf records = allocator.ioBuffer(recordBytes, recordBytes);
      insertion.records().writeTo(records.internalNioBuffer(0, recordBytes));
      frame.addComponent(true, records.writerIndex(recordBytes));
    }
    return frame.addComponent(true, fields.retain());
  }

  private record Insertion(int followingFieldBytes, ChunkRecords records) {}

  private static final class Writer extends ByteBufferAccessor {
    final List<Insertion> insertions = new ArrayList<>(0);
    private final boolean isSplit;

    Writer(ByteBuffer target, boolean isSplit) {
      super(target);
      this.isSplit = isSplit;
    }

    @Override
    public void writeRecords(BaseRecords records) {
      if (!(records instanceof ChunkRecords chunks)) {
        super.writeRecords(records);
      } else if (isSplit && chunks.sizeInBytes() >= MIN_SEPARATE_BYTES) {
        insertions.add(new Insertion(buffer().remaining(), chunks));
      } else {
        chunks.writeTo(buffer());
      }
    }
  }
}
