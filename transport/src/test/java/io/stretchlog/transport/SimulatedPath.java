package io.stretchlog.transport;

import java.util.ArrayList;
import java.util.List;

/** The hops of one direction of a connection: one, or two through a relay. */
final class SimulatedPath {
  private record Hop(PeerAddress from, PeerAddress to, SimulatedLink link) {}

  private final SimulatedNetwork network;
  private final List<Hop> hops = new ArrayList<>(2);

  SimulatedPath(SimulatedNetwork network, PeerAddress from, PeerAddress relay, PeerAddress to) {
    this.network = network;
    if (relay != null) {
      addHop(from, relay);
    }
    addHop(relay == null ? from : relay, to);
  }

  boolean isOpen() {
    for (Hop hop : hops) {
      if (hop.link().cut || network.isIsolated(hop.from(), hop.to())) {
        return false;
      }
    }
    return true;
  }

  /** Sends a segment now and returns how long it takes to arrive. */
  long transmit(long byteCount) {
    long nowNanos = network.getScheduler().getNowNanos();
    long delayNanos = 0;
    for (Hop hop : hops) {
      delayNanos +=
          hop.link()
              .transmit(
                  nowNanos,
                  byteCount,
                  network.getLossProbability(hop.from(), hop.to()),
                  network.getRandom());
    }
    return delayNanos;
  }

  private void addHop(PeerAddress from, PeerAddress to) {
    hops.add(new Hop(from, to, network.getLink(from.region(), to.region())));
  }
}
