package io.stretchlog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NettyEventLoopTest {
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final NettyEventLoop loop = NettyEventLoop.start("test", fatalError::complete);
  private final List<String> events = new CopyOnWriteArrayList<>();

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void afterBatchTasksFollowQueuedTasksAndCancelledTimerDoesNotRun() {
    loop.execute(() -> {
      loop.scheduleMillis(0, () -> events.add("cancelled")).cancel();
      loop.executeAfterBatch(() -> {
        loop.executeAfterBatch(() -> events.add("nested"));
        loop.scheduleMillis(1, () -> events.add("timer"));
      });
      loop.execute(() -> events.add("task"));
    });
    LoopbackNode.waitUntil(() -> events.contains("timer"));
    assertThat(events).containsExactly("task", "nested", "timer");
  }

  @Test
  void exceptionIsFatalAndStopsLaterTasks() {
    RuntimeException failure = new IllegalStateException("invariant");
    loop.execute(() -> {
      throw failure;
    });
    loop.execute(() -> events.add("later"));
    assertThat(fatalError.orTimeout(60, TimeUnit.SECONDS).join()).isSameAs(failure);
    loop.close();
    assertThat(events).isEmpty();
  }

  @Test
  void childLoopRunsNothingWhileItsStateIsConstructed() throws Exception {
    NettyEventLoop child = loop.startChildLoop("child", 0);
    CountDownLatch childTask = new CountDownLatch(1);
    boolean hasRunEarly =
        loop.callBeforeChildLoops(() -> {
          child.assertInEventLoop();
          child.scheduleMillis(0, childTask::countDown);
          return childTask.await(200, TimeUnit.MILLISECONDS);
        });
    assertThat(hasRunEarly).isFalse();
    assertThat(childTask.await(60, TimeUnit.SECONDS)).isTrue();
    assertThatThrownBy(child::assertInEventLoop).hasMessageContaining("outside the loop");
  }

  @Test
  void exceptionOnAChildLoopStopsItsParent() {
    loop.startChildLoop("child", 0)
        .execute(() -> {
          throw new IllegalStateException("invariant");
        });
    assertThat(fatalError.orTimeout(60, TimeUnit.SECONDS).join()).hasMessage("invariant");
    loop.execute(() -> events.add("later"));
    loop.close();
    assertThat(events).isEmpty();
  }
}
