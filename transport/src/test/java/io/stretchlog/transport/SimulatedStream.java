package io.stretchlog.transport;

import java.util.ArrayDeque;

/** One direction of a client's TCP connection: segments arrive in order, and wait during a cut. */
public final class SimulatedStream {
  private static final long RETRANSMIT_MILLIS = 200;

  private record Segment(long arrivalNanos, Runnable delivery) {}

  private final SimulatedScheduler scheduler;
  private final SimulatedPath path;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();

  public SimulatedStream(SimulatedNetwork network, PeerAddress from, PeerAddress to) {
    scheduler = network.getScheduler();
    path = new SimulatedPath(network, from, null, to);
  }

  /** Runs {@code delivery} outside any process when {@code byteCount} bytes have arrived. */
  public void send(int byteCount, Runnable delivery) {
    segments.add(new Segment(scheduler.getNowNanos() + path.transmit(byteCount), delivery));
    if (segments.size() == 1) {
      scheduleDelivery();
    }
  }

  private void scheduleDelivery() {
    scheduler.scheduleAt(segments.element().arrivalNanos(), null, this::deliverSegment);
  }

  private void deliverSegment() {
    if (!path.isOpen()) {
      scheduler.scheduleMillis(RETRANSMIT_MILLIS, this::deliverSegment);
      return;
    }
    Segment segment = segments.remove();
    if (!segments.isEmpty()) {
      scheduleDelivery();
    }
    segment.delivery().run();
  }
}
