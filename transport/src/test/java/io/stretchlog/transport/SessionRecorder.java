package io.stretchlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Records the events of one transport, and checks its contract on every event: up and down
 * alternate, messages arrive only in between, and each channel delivers a gap-free prefix of what
 * one session of the sender sent. Its counters may be read from any thread.
 */
public final class SessionRecorder implements SessionListener, MessageHandler {
  private static final int HEADER_BYTES = 3 * Long.BYTES;

  private static final class Session {
    long sentSessionNumber;
    long receivedSessionNumber;
    final long[] sentCounts = new long[2];
    final long[] receivedCounts = new long[2];
  }

  public final AtomicInteger upCount = new AtomicInteger();
  public final AtomicInteger downCount = new AtomicInteger();
  public final AtomicInteger writableCount = new AtomicInteger();
  public final AtomicLong receivedCount = new AtomicLong();
  public final List<Integer> statusChanges = new CopyOnWriteArrayList<>();
  private final Transport transport;
  private final Map<Integer, Session> sessions = new ConcurrentHashMap<>();

  public SessionRecorder(Transport transport) {
    this.transport = transport;
    transport.addSessionListener(this);
    transport.registerHandler(Service.REPLICATION, this);
  }

  public boolean isUp(int nodeId) {
    return sessions.containsKey(nodeId);
  }

  /** Sends the next numbered message of at least 24 bytes, if the session is up. */
  public boolean sendNext(int nodeId, Channel channel, int size) {
    Session session = sessions.get(nodeId);
    if (session == null) {
      return false;
    }
    long sequence = session.sentCounts[channel.ordinal()]++;
    ByteBuffer message = ByteBuffer.allocate(Math.max(size, HEADER_BYTES));
    message.putLong(session.sentSessionNumber).putLong(sequence).putLong(message.capacity());
    return transport.send(nodeId, channel, Service.REPLICATION, Payload.of(message.array()));
  }

  @Override
  public void onSessionUp(NodeInfo peer) {
    Session session = new Session();
    session.sentSessionNumber = upCount.incrementAndGet();
    assertThat(sessions.put(peer.nodeId(), session)).as("session before up").isNull();
    assertThat(transport.getPeer(peer.nodeId())).isEqualTo(peer);
  }

  @Override
  public void onSessionDown(NodeInfo peer) {
    downCount.incrementAndGet();
    assertThat(sessions.remove(peer.nodeId())).as("session before down").isNotNull();
    assertThat(transport.isUp(peer.nodeId())).isFalse();
  }

  @Override
  public void onStatusChanged(NodeInfo peer) {
    statusChanges.add(transport.getPeerFlags(peer.nodeId()));
  }

  @Override
  public void onWritable(NodeInfo peer, Channel channel) {
    writableCount.incrementAndGet();
  }

  @Override
  public void onMessage(NodeInfo peer, Channel channel, ByteBuffer payload) {
    Session session = Objects.requireNonNull(sessions.get(peer.nodeId()), "message while down");
    int size = payload.remaining();
    long sessionNumber = payload.getLong();
    if (session.receivedSessionNumber == 0) {
      session.receivedSessionNumber = sessionNumber;
    }
    requireEqual("sender's session", session.receivedSessionNumber, sessionNumber);
    requireEqual("sequence", session.receivedCounts[channel.ordinal()]++, payload.getLong());
    requireEqual("size", payload.getLong(), size);
    receivedCount.incrementAndGet();
  }

  private static void requireEqual(String name, long expected, long actual) {
    if (expected != actual) {
      throw new AssertionError(name + ": expected " + expected + " but was " + actual);
    }
  }
}
