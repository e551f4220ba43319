package io.stretchlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OnDemandSessionsTest {
  private static final long PERIOD_MILLIS = 1_000;
  private static final long IDLE_MILLIS = 10_000;

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final SimulatedNode local = network.startNode(1, "a", 11);
  private final Transport transport = local.getTransport();
  private final OnDemandSessions sessions =
      new OnDemandSessions(
          local.getLoop(), transport, Service.PARTITION_READ, PERIOD_MILLIS, IDLE_MILLIS);
  private SimulatedNode peer = network.startNode(2, "b", 22);

  OnDemandSessionsTest() {
    transport.declarePeer(SimulatedNetwork.getAddress(2, "b"));
  }

  @Test
  void nodeIsRedialedWhileItIsUsed() {
    useSession(5);
    peer.kill();
    peer = network.startNode(2, "b", 22);
    useSession(5);

    assertThat(transport.getPeers()).containsExactly(peer.getTransport().getLocalNode());
  }

  @Test
  void idleSessionEndsOnBothNodesUntilTheNextUse() {
    sessions.keepSession(2);
    scheduler.runForMillis(IDLE_MILLIS);
    assertThat(transport.isUp(2)).isTrue();

    scheduler.runForMillis(IDLE_MILLIS);
    assertThat(transport.getPeers()).isEmpty();
    assertThat(peer.getTransport().getPeers()).isEmpty();
    assertThat(transport.getStats().startedSessionCount()).isOne();

    sessions.keepSession(2);
    scheduler.runUntil(() -> transport.isUp(2), PERIOD_MILLIS);
  }

  @Test
  void sessionStaysWhileAnotherLoopStillUsesIt() {
    SimulatedLoop otherLoop = local.getLoop().startChildLoop("replica", 500_000);
    SessionKeeper keeper = sessions.createKeeper(new LoopBridge(local.getLoop(), otherLoop));
    sessions.keepSession(2);
    for (long millis = 0; millis < 3 * IDLE_MILLIS; millis += 10) {
      otherLoop.execute(() -> keeper.keepSession(2));
      scheduler.runForMillis(10);
    }
    assertThat(transport.getStats().startedSessionCount()).isOne();
    assertThat(transport.isUp(2)).isTrue();

    scheduler.runForMillis(2 * IDLE_MILLIS);
    assertThat(transport.isUp(2)).isFalse();
  }

  @Test
  void idleSessionStaysWhileThePeerHasAnInterest() {
    useSession(1);
    peer.getTransport().setInterest(Service.METADATA, 1, PeerInterest.SLOW);
    scheduler.runForMillis(3 * IDLE_MILLIS);

    assertThat(transport.getStats().endedSessionCount()).isZero();
  }

  @Test
  void heartbeatsAreFastOnlyWhileTheSessionIsUsed() {
    sessions.keepSession(2);
    scheduler.runForMillis(3 * PERIOD_MILLIS);
    peer.pause();
    scheduler.runForMillis(1_000);
    assertThat(transport.isUp(2)).isTrue();

    peer.resume();
    useSession(1);
    sessions.keepSession(2);
    peer.pause();
    scheduler.runUntil(() -> !transport.isUp(2), 700);
  }

  private void useSession(int periodCount) {
    for (int period = 0; period < periodCount; period++) {
      sessions.keepSession(2);
      scheduler.runForMillis(PERIOD_MILLIS - 1);
    }
  }
}
