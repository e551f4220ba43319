package io.stretchlog.transport;

import io.stretchlog.transport.session.ConnectionKind;
import io.stretchlog.transport.session.SessionTransport;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One simulated process on a {@link SimulatedNetwork}: its core loop and its real transport. */
public final class SimulatedNode {
  private final SimulatedLoop loop;
  private final SimulatedLoop controlLoop;
  private final SessionTransport transport;

  /** Open connections in which this process takes part, as an end or as the relay. */
  final Set<SimulatedConnection> connections = new LinkedHashSet<>();

  private boolean poweredOff;

  SimulatedNode(SimulatedNetwork network, SimulatedLoop loop, NodeInfo info) {
    this.loop = loop;
    controlLoop = loop.createChildLoop();
    transport =
        new SessionTransport(
            network.getClusterId(),
            info,
            network.getRelease(),
            network.getOptions(),
            (route, kind) -> SimulatedConnection.dial(network, this, route, kind),
            loop,
            controlLoop);
    loop.addKillListener(
        () -> List.copyOf(connections).forEach(connection -> connection.handleKill(this)));
    transport.start();
  }

  public SimulatedLoop getLoop() {
    return loop;
  }

  public Transport getTransport() {
    return transport;
  }

  public PeerAddress getAddress() {
    return transport.getLocalNode().address();
  }

  /** Kills the process; its peers see their connections close. */
  public void kill() {
    loop.kill();
  }

  /** Kills the machine; its peers see only silence. */
  public void powerOff() {
    poweredOff = true;
    loop.kill();
  }

  public void pause() {
    loop.pause();
  }

  public void resume() {
    loop.resume();
  }

  public boolean isAlive() {
    return !loop.isKilled();
  }

  public boolean isPoweredOff() {
    return poweredOff;
  }

  /** Returns whether the process forwards relayed bytes right now. */
  boolean isForwarding() {
    return isAlive() && !controlLoop.isPaused();
  }

  SimulatedLoop getLoop(ConnectionKind kind) {
    return kind == ConnectionKind.CONTROL ? controlLoop : loop;
  }

  SessionTransport getSessionTransport() {
    return transport;
  }
}
