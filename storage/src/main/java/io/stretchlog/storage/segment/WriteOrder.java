package io.stretchlog.storage.segment;

import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.disk.IoTask;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets writes be compressed in parallel, but passes them, and whatever must follow them, to the
 * background queue in the order of their submission. Loop-owned.
 */
final class WriteOrder {
  private final IoContext io;
  private final ArrayDeque<Step> steps = new ArrayDeque<>();

  private static final class Step {
    /** Null until the encoding has completed. */
    @Nullable Runnable action;
  }

  WriteOrder(IoContext io) {
    this.io = io;
  }

  /** Runs {@code action} after all earlier ones; inside the call if none is waiting. */
  void runInOrder(Runnable action) {
    completeStep(addStep(), action);
  }

  /** Starts {@code encoding} on a worker, and runs {@code action} after all earlier ones. */
  <T> void runAfterEncoding(IoTask<T> encoding, Consumer<T> action) {
    Step step = addStep();
    io.scheduler()
        .submit(
            io.codecExecutor(),
            encoding,
            result -> completeStep(step, () -> action.accept(result)));
  }

  private Step addStep() {
    steps.add(new Step());
    return steps.getLast();
  }

  private void completeStep(Step step, Runnable action) {
    step.action = action;
    for (Runnable next = findNextAction(); next != null; next = findNextAction()) {
      steps.removeFirst();
      next.run();
    }
  }

  private @Nullable Runnable findNextAction() {
    return steps.isEmpty() ? null : steps.getFirst().action;
  }
}
