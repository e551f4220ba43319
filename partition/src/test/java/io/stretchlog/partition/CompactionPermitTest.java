package io.stretchlog.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.transport.LoopBridge;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompactionPermitTest {
  private static final int PASS_MILLIS = 100;

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedLoop coreLoop = scheduler.createLoop();
  private final CompactionPermit permit = new CompactionPermit();
  private final List<String> events = new ArrayList<>();

  @Test
  void loopsWithPendingPassesTakeTurns() {
    runPasses("core", coreLoop);
    scheduler.runForMillis(10);
    runPasses("replica", coreLoop.startChildLoop("replica", 500_000));

    scheduler.runForMillis(5 * PASS_MILLIS);

    List<String> round = List.of("start core", "end core", "start replica", "end replica");
    assertThat(events.subList(0, 4)).isEqualTo(round);
    assertThat(events.subList(4, 8)).isEqualTo(round);
  }

  private void runPasses(String name, SimulatedLoop loop) {
    CompactionPermit.Client client = permit.createClient(new LoopBridge(coreLoop, loop));
    loop.execute(() ->
        client.runExclusively(releaseTask -> {
          assertThat(loop.inEventLoop()).isTrue();
          events.add("start " + name);
          loop.scheduleMillis(
              PASS_MILLIS,
              () -> {
                events.add("end " + name);
                releaseTask.run();
                runPasses(name, loop);
              });
        }));
  }
}
