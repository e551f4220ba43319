package io.stretchlog.partition.backfill;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.partition.backfill.BackfillProto.SliceRequest;
import io.stretchlog.partition.backfill.BackfillProto.TransferResponse;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiver's side of one staged response: assembles its slices and verifies the checksum. */
final class Transfer {
  private static final Logger LOG = LoggerFactory.getLogger(Transfer.class);

  private final int nodeId;
  private final TransferResponse header;
  private final Consumer<@Nullable CopyResponse> callback;
  private final byte[] buffer;
  private int requestedBytes;
  private int receivedBytes;
  private boolean isFinished;

  Transfer(int nodeId, TransferResponse header, Consumer<@Nullable CopyResponse> callback) {
    this.nodeId = nodeId;
    this.header = header;
    this.callback = callback;
    buffer = new byte[header.getSize()];
  }

  static int computeChecksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  int getNodeId() {
    return nodeId;
  }

  boolean hasUnrequestedBytes() {
    return !isFinished && requestedBytes < buffer.length;
  }

  SliceRequest takeNextSlice(int maxBytes) {
    SliceRequest slice =
        SliceRequest.newBuilder()
            .setTransferId(header.getTransferId())
            .setPosition(requestedBytes)
            .setLength(Math.min(maxBytes, buffer.length - requestedBytes))
            .build();
    requestedBytes += slice.getLength();
    return slice;
  }

  /** Stores the answer to {@code slice}, and completes the transfer with the last one. */
  void receiveSlice(SliceRequest slice, ByteString data) {
    if (isFinished) {
      return;
    }
    if (data.size() != slice.getLength()) {
      fail();
      return;
    }
    data.copyTo(buffer, slice.getPosition());
    receivedBytes += data.size();
    if (receivedBytes == buffer.length) {
      isFinished = true;
      callback.accept(parseResponse());
    }
  }

  void fail() {
    if (!isFinished) {
      isFinished = true;
      callback.accept(null);
    }
  }

  private @Nullable CopyResponse parseResponse() {
    if (computeChecksum(buffer) != header.getChecksum()) {
      LOG.warn("transfer of {} bytes from node {} has a wrong checksum", buffer.length, nodeId);
      return null;
    }
    try {
      return CopyResponse.parseFrom(CodedInputStream.newInstance(buffer));
    } catch (IOException e) {
      LOG.warn("transfer of {} bytes from node {} is malformed", buffer.length, nodeId, e);
      return null;
    }
  }
}
