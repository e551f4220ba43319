package io.stretchlog.transport;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The after-batch tasks of one {@link EventLoop}, by stage and then in submission order. */
public final class AfterBatchQueue {
  private final List<ArrayDeque<Runnable>> stages =
      Arrays.stream(PublicationStage.values()).map(_ -> new ArrayDeque<Runnable>()).toList();

  public void add(PublicationStage stage, Runnable task) {
    stages.get(stage.ordinal()).add(task);
  }

  /** Removes the first task of the earliest stage that has one. */
  public @Nullable Runnable poll() {
    for (int index = 0; index < stages.size(); index++) {
      Runnable task = stages.get(index).poll();
      if (task != null) {
        return task;
      }
    }
    return null;
  }
}
