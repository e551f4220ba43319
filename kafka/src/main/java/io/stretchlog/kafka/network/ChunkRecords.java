package io.stretchlog.kafka.network;

import io.stretchlog.storage.api.StoredBatch;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.RecordsSend;

/** Record batches that a response copies straight from the log's arrays to the socket buffer. */
public record ChunkRecords(List<StoredBatch> batches, int sizeInBytes) implements BaseRecords {
  void writeTo(ByteBuffer target) {
    for (StoredBatch batch : batches) {
      batch.copyTo(target);
    }
  }

  @Override
  public RecordsSend<? extends BaseRecords> toSend() {
    throw new UnsupportedOperationException("ChunkRecords is serialized by ReplyEncoder only");
  }
}
