package io.stretchlog.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.transport.netty.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Uses a real loop, because simulated time does not pass inside a task. */
class RequestSchedulerTest {
  private final CompletableFuture<List<String>> result = new CompletableFuture<>();

  @AutoClose
  private final NettyEventLoop loop = NettyEventLoop.start("test", result::completeExceptionally);

  private final RequestScheduler scheduler = new RequestScheduler(loop);
  private final List<String> events = new ArrayList<>();

  @Test
  void otherTasksPassABurstOfSlowRequests() throws Exception {
    loop.execute(() -> {
      for (String name : List.of("first", "second", "third", "fourth")) {
        scheduler.runTask(() -> runSlowRequest(name));
      }
      scheduler.runTask(() -> loop.execute(() -> result.complete(events)));
      loop.execute(() -> events.add("replication"));
    });
    assertThat(result.get(1, TimeUnit.MINUTES))
        .containsExactly("first", "replication", "second", "third", "fourth");
  }

  @Test
  void timerPassesABurstOfSlowRequests() throws Exception {
    loop.execute(() -> {
      scheduler.runTask(() -> runSlowRequest("first"));
      scheduler.runTask(() -> {
        loop.scheduleMillis(1, () -> events.add("probe"));
        runSlowRequest("second");
      });
      scheduler.runTask(() -> runSlowRequest("third"));
      scheduler.runTask(() -> result.complete(List.copyOf(events)));
    });

    assertThat(result.get(1, TimeUnit.MINUTES))
        .containsExactly("first", "second", "probe", "third");
  }

  private void runSlowRequest(String name) {
    long startNanos = loop.nanoTime();
    while (loop.nanoTime() - startNanos <= RequestScheduler.MAX_INLINE_NANOS) {
      Thread.onSpinWait();
    }
    events.add(name);
  }
}
