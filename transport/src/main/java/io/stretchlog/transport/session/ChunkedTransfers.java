package io.stretchlog.transport.session;

import com.google.protobuf.ByteString;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.ChunkedMessage;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SessionListener;
import io.stretchlog.transport.proto.Chunk;
import io.stretchlog.transport.proto.ChunkFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Splits messages into chunks on the bulk channel, and reassembles those of peers. Each session has
 * a stream of small and a stream of large messages, which take turns.
 */
final class ChunkedTransfers implements SessionListener {
  private static final int MIN_LARGE_MESSAGE_BYTES = 4 << 20;

  /** Bounds the memory of serialized messages, over all sessions. */
  private static final int MAX_LARGE_TRANSFER_COUNT = 3;

  private static final ChunkFrame ACK = ChunkFrame.newBuilder().setAck(true).build();

  private record QueuedMessage(Service service, ChunkedMessage message) {}

  /** {@code completedMessage} is set if the chunk is the last of its message. */
  private record SentChunk(
      int sizeBytes, long sendNanos, @Nullable ChunkedMessage completedMessage) {}

  private static final class Stream {
    final boolean isLarge;
    final ArrayDeque<QueuedMessage> queue = new ArrayDeque<>();

    /** The rest of the first queued message, once its transfer has started. */
    @Nullable ByteBuffer unsentBytes;

    /** Whether the first queued message is being created or sent. */
    boolean isStarted;

    ByteString receivedBytes = ByteString.EMPTY;

    Stream(boolean isLarge) {
      this.isLarge = isLarge;
    }
  }

  private static final class Session {
    final int nodeId;
    final Stream small = new Stream(false);
    final Stream large = new Stream(true);
    final ArrayDeque<SentChunk> sentChunks = new ArrayDeque<>();
    ChunkWindow window = new ChunkWindow();
    boolean isLargeNext;

    Session(int nodeId) {
      this.nodeId = nodeId;
    }

    Stream getStream(boolean isLarge) {
      return isLarge ? large : small;
    }
  }

  private final EventLoop loop;
  private final DataPlane plane;
  private final Map<Integer, Session> sessions = new TreeMap<>();
  private int largeTransferCount;
  private boolean isSendScheduled;

  ChunkedTransfers(EventLoop loop, DataPlane plane) {
    this.loop = loop;
    this.plane = plane;
    plane.registerHandler(Service.CHUNKS, (peer, _, payload) -> handleFrame(peer, payload));
    plane.addListener(this);
  }

  void enqueueMessage(int nodeId, Service service, ChunkedMessage message) {
    if (plane.findVisible(nodeId) != null) {
      sessions
          .computeIfAbsent(nodeId, Session::new)
          .getStream(message.getEstimatedBytes() >= MIN_LARGE_MESSAGE_BYTES)
          .queue
          .add(new QueuedMessage(service, message));
      scheduleSend();
    }
  }

  @Override
  public void onSessionDown(NodeInfo peer) {
    Session session = sessions.remove(peer.nodeId());
    if (session != null) {
      endTransfer(session.small);
      endTransfer(session.large);
    }
  }

  private void handleFrame(NodeInfo peer, ByteBuffer payload) throws IOException {
    ChunkFrame frame = ChunkFrame.parseFrom(payload);
    Session session = sessions.computeIfAbsent(peer.nodeId(), Session::new);
    if (frame.hasChunk()) {
      receiveChunk(peer, session, frame.getChunk());
    } else if (frame.hasAck() && !session.sentChunks.isEmpty()) {
      handleAck(session);
    } else {
      throw new IOException("unexpected chunk frame " + frame.getBodyCase());
    }
  }

  private void receiveChunk(NodeInfo peer, Session session, Chunk chunk) throws IOException {
    int serviceId = chunk.getServiceId();
    if (serviceId != (serviceId & 0xff) || serviceId == Service.CHUNKS.getId()) {
      throw new IOException("chunk has invalid service id " + serviceId);
    }
    Stream stream = session.getStream(chunk.getIsLarge());
    stream.receivedBytes = stream.receivedBytes.concat(chunk.getData());
    if (serviceId != 0) {
      ByteBuffer message = stream.receivedBytes.asReadOnlyByteBuffer();
      stream.receivedBytes = ByteString.EMPTY;
      plane.dispatchMessage(peer, Channel.BULK, serviceId, message);
    }
    plane.send(session.nodeId, Channel.BULK, Service.CHUNKS, Payload.of(ACK));
  }

  private void handleAck(Session session) {
    SentChunk chunk = session.sentChunks.remove();
    session.window.onAcknowledged(chunk.sizeBytes(), loop.nanoTime() - chunk.sendNanos());
    if (chunk.completedMessage() != null) {
      chunk.completedMessage().onDelivered();
    }
    sendChunks(session);
    if (session.sentChunks.isEmpty()) {
      // The path may have changed by the next transfer.
      session.window = new ChunkWindow();
    }
  }

  private void scheduleSend() {
    if (!isSendScheduled) {
      isSendScheduled = true;
      loop.execute(() -> {
        isSendScheduled = false;
        List.copyOf(sessions.values()).forEach(this::sendChunks);
      });
    }
  }

  private void sendChunks(Session session) {
    while (session.window.hasCapacity()
        && (trySendChunk(session, session.getStream(session.isLargeNext))
            || trySendChunk(session, session.getStream(!session.isLargeNext)))) {
      session.isLargeNext = !session.isLargeNext;
    }
  }

  private boolean trySendChunk(Session session, Stream stream) {
    ByteBuffer bytes = stream.unsentBytes != null ? stream.unsentBytes : startTransfer(stream);
    if (bytes == null) {
      return false;
    }
    int sizeBytes = Math.min(bytes.remaining(), session.window.getChunkBytes());
    Chunk.Builder chunk =
        Chunk.newBuilder()
            .setIsLarge(stream.isLarge)
            .setData(ByteString.copyFrom(bytes, sizeBytes));
    ChunkedMessage completedMessage = null;
    if (!bytes.hasRemaining()) {
      QueuedMessage completed = stream.queue.remove();
      chunk.setServiceId(completed.service().getId());
      completedMessage = completed.message();
      endTransfer(stream);
    }
    session.window.onSent(sizeBytes);
    session.sentChunks.add(new SentChunk(sizeBytes, loop.nanoTime(), completedMessage));
    ChunkFrame frame = ChunkFrame.newBuilder().setChunk(chunk).build();
    return plane.send(session.nodeId, Channel.BULK, Service.CHUNKS, Payload.of(frame));
  }

  /** Serializes the next message of {@code stream}, or returns null if none is ready now. */
  private @Nullable ByteBuffer startTransfer(Stream stream) {
    while (!stream.isStarted
        && !stream.queue.isEmpty()
        && !(stream.isLarge && largeTransferCount == MAX_LARGE_TRANSFER_COUNT)) {
      stream.isStarted = true;
      largeTransferCount += stream.isLarge ? 1 : 0;
      stream.queue.element().message().createPayload(payload -> acceptPayload(stream, payload));
    }
    return stream.unsentBytes;
  }

  private void acceptPayload(Stream stream, @Nullable Payload payload) {
    if (!stream.isStarted) {
      // The session has ended.
      return;
    }
    if (payload == null) {
      stream.queue.remove();
      endTransfer(stream);
    } else {
      ByteBuffer bytes = ByteBuffer.allocate(payload.getSize());
      payload.writeTo(bytes);
      stream.unsentBytes = bytes.flip();
    }
    scheduleSend();
  }

  private void endTransfer(Stream stream) {
    if (stream.isLarge && stream.isStarted) {
      largeTransferCount--;
      scheduleSend();
    }
    stream.isStarted = false;
    stream.unsentBytes = null;
  }
}
