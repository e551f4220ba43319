package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.WalListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** One loop of a {@link TestNode}. Except on loop 0, it also listens to the loop's WAL. */
final class TestLoop implements Executor, WalListener {
  final List<Throwable> failures = new ArrayList<>();
  long durableSequence;
  boolean isPaused;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  boolean isReady() {
    return !isPaused && !tasks.isEmpty();
  }

  void runTask() {
    tasks.remove().run();
  }

  @Override
  public void onDurable(long sequence) {
    assertThat(sequence).isGreaterThan(durableSequence);
    durableSequence = sequence;
  }

  @Override
  public void onFailure(Throwable cause) {
    failures.add(cause);
  }
}
