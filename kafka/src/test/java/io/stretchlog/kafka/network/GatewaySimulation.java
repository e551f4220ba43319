package io.stretchlog.kafka.network;

import io.stretchlog.health.LinkLoad;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.replication.congestion.CongestionMonitor;
import io.stretchlog.replication.proto.PeerBatch;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.RoundTripTime;
import io.stretchlog.transport.SimulatedScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One gateway per region, with default limits, on links with FIFO queues. */
final class GatewaySimulation {
  static final ListenerLimits LIMITS = ListenerLimits.readFrom(Tuning.DEFAULTS);
  private static final long ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long HEARTBEAT_INTERVAL_MILLIS = 100;

  final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  final EventLoop loop = scheduler.createLoop();
  final List<Gateway> gateways = List.of(new Gateway(0), new Gateway(1), new Gateway(2));

  GatewaySimulation() {
    for (Gateway sender : gateways) {
      for (Gateway receiver : gateways) {
        sender.links.get(receiver.index).sendHeartbeat(receiver.links.get(sender.index));
      }
    }
  }

  final class Link {
    double megabytesPerSecond = 1e6;
    long maxQueueNanos;

    /** Delays every message, whatever the load, as a tunnel that is short of CPU does. */
    long noiseMillis;

    /** The delays of the last heartbeats that started on this link. */
    private final long[] heartbeatDelayNanos = new long[RoundTripTime.RECENT_SAMPLE_COUNT];

    private int heartbeatCount;
    private long idleAtNanos = loop.nanoTime();

    private void sendBytes(int bytes, Runnable onArrival) {
      long queueNanos = Math.max(0, idleAtNanos - loop.nanoTime());
      maxQueueNanos = Math.max(maxQueueNanos, queueNanos);
      long sentAfterNanos = queueNanos + (long) (bytes * 1e3 / megabytesPerSecond);
      idleAtNanos = loop.nanoTime() + sentAfterNanos;
      long noiseNanos = TimeUnit.MILLISECONDS.toNanos(noiseMillis);
      loop.scheduleNanos(sentAfterNanos + noiseNanos + ROUND_TRIP_NANOS / 2, onArrival);
    }

    private void sendHeartbeat(Link reverse) {
      long startNanos = loop.nanoTime();
      Runnable onResponse =
          () ->
              heartbeatDelayNanos[heartbeatCount++ % heartbeatDelayNanos.length] =
                  loop.nanoTime() - startNanos - ROUND_TRIP_NANOS;
      sendBytes(0, () -> reverse.sendBytes(0, onResponse));
      loop.scheduleMillis(HEARTBEAT_INTERVAL_MILLIS, () -> sendHeartbeat(reverse));
    }
  }

  /** Has one batch of {@code batchBytes} for each element of {@code leaders}. */
  private record Request(List<Gateway> leaders, int batchBytes, Runnable onResponse) {
    int getSizeBytes() {
      return leaders.size() * batchBytes;
    }
  }

  final class Gateway {
    final int index;
    final List<Link> links = List.of(new Link(), new Link(), new Link());
    final CongestionMonitor congestion;
    final WindowSizer sizer;
    boolean isImpaired;
    double storagePressure;
    LinkLoad linkLoad = LinkLoad.NONE;

    /** Delays only this gateway's responses, as a starved event loop without leaders does. */
    long responseDelayMillis;

    long answeredBytes;
    private final ProduceWindow window;
    private final ProduceWindow.Flow flow;
    private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();

    private Gateway(int index) {
      this.index = index;
      var signals =
          new CongestionMonitor.Signals(
              () -> ROUND_TRIP_NANOS,
              this::getPathDelayNanos,
              () -> storagePressure,
              id -> gateways.get(id).isImpaired,
              () -> linkLoad);
      congestion = new CongestionMonitor(loop, index, signals);
      sizer =
          new WindowSizer(
              loop, congestion, LIMITS.produceWindowBytes(), LIMITS.getMinProduceBytesPerSecond());
      window = new ProduceWindow(loop, sizer);
      flow = window.createFlow(this::admitRequests);
    }

    private long getPathDelayNanos() {
      return links.stream()
          .mapToLong(link -> Arrays.stream(link.heartbeatDelayNanos).min().orElseThrow())
          .max()
          .orElseThrow();
    }

    void submitRequest(List<Gateway> leaders, int batchBytes, Runnable onResponse) {
      waitingRequests.add(new Request(leaders, batchBytes, onResponse));
      admitRequests();
    }

    void discardWaitingRequests() {
      waitingRequests.clear();
    }

    /** Sets the capacity of both directions. */
    void limitLinks(Gateway peer, double megabytesPerSecond) {
      links.get(peer.index).megabytesPerSecond = megabytesPerSecond;
      peer.links.get(index).megabytesPerSecond = megabytesPerSecond;
    }

    private void admitRequests() {
      while (!waitingRequests.isEmpty()
          && flow.tryAcquireBytes(waitingRequests.element().getSizeBytes())) {
        Request request = waitingRequests.remove();
        ProduceWindow.Admission admission = window.createAdmission(request.getSizeBytes());
        List<Gateway> pendingLeaders = new ArrayList<>(request.leaders());
        for (Gateway leader : request.leaders()) {
          replicateBatch(
              leader,
              request.batchBytes(),
              () -> {
                if (pendingLeaders.remove(leader) && pendingLeaders.isEmpty()) {
                  loop.scheduleMillis(responseDelayMillis, () -> respond(request, admission));
                }
              });
        }
      }
    }

    private void respond(Request request, ProduceWindow.Admission admission) {
      answeredBytes += request.getSizeBytes();
      window.releaseBytes(admission);
      request.onResponse().run();
    }

    private void replicateBatch(Gateway leader, int bytes, Runnable onCommit) {
      if (leader.equals(this)) {
        appendBatch(leader, bytes, onCommit);
      } else {
        congestion
            .getShaper()
            .enqueueSend(
                bytes,
                () -> sendMessage(leader, bytes, () -> appendBatch(leader, bytes, onCommit)));
      }
    }

    private void appendBatch(Gateway leader, int bytes, Runnable onCommit) {
      for (Gateway follower : gateways) {
        if (follower.equals(leader)) {
          continue;
        }
        if (follower.equals(this)) {
          leader.sendMessage(follower, 0, onCommit);
        } else if (leader.equals(this)) {
          leader.sendMessage(follower, bytes, () -> follower.sendMessage(leader, 0, onCommit));
        } else {
          leader.sendMessage(follower, bytes, () -> {});
        }
      }
    }

    private void sendMessage(Gateway receiver, int bytes, Runnable onArrival) {
      PeerBatch.Builder header = PeerBatch.newBuilder();
      congestion.fillHeader(header);
      Runnable delivery =
          () -> {
            receiver.congestion.recordPeerHeader(index, "region-" + index, header.build());
            onArrival.run();
          };
      links.get(receiver.index).sendBytes(bytes, delivery);
    }
  }
}
