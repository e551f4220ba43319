package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.PartitionLog.BatchFilter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One pass of a batch filter over the old segments of a log. Each run of adjacent segments that
 * fits one file is one {@link SegmentCopy}. The pass ends at a run that cannot be copied or that
 * changed meanwhile: continuing could drop a tombstone and keep the record that it deletes.
 */
final class LogRewrite {
  private final SegmentContext context;
  private final LogState state;
  private final BatchFilter filter;
  private final Consumer<Boolean> onComplete;
  private final ArrayDeque<Segment> remaining = new ArrayDeque<>();

  LogRewrite(LogState state, BatchFilter filter, Consumer<Boolean> onComplete) {
    this.context = state.getContext();
    this.state = state;
    this.filter = filter;
    this.onComplete = onComplete;
  }

  void start(long toOffset) {
    state.rewriteCount++;
    for (Segment segment : state.getMap().getSegments()) {
      if (segment.getToOffset() <= toOffset) {
        segment.seal();
        remaining.add(segment);
      }
    }
    context.syncer.sync(state, this::rewriteNextRun);
  }

  private void rewriteNextRun() {
    remaining.removeIf(segment -> segment.getToOffset() <= state.getMap().getStartOffset());
    if (remaining.isEmpty() || remaining.stream().anyMatch(Segment::isRemoved)) {
      finishPass(remaining.isEmpty());
      return;
    }
    SegmentCopy copy = new SegmentCopy(state, takeRun(), filter);
    copy.runStep(
        Long.MAX_VALUE,
        status -> {
          if (status == SegmentCopy.Status.COMPLETE && !copy.isStale()) {
            copy.swapIn(this::rewriteNextRun);
          } else {
            copy.discard(() -> finishPass(false));
          }
        });
  }

  private List<Segment> takeRun() {
    List<Segment> run = new ArrayList<>();
    long byteCount = 0;
    while (!remaining.isEmpty()) {
      Segment segment = remaining.element();
      long offset = Math.max(segment.getFromOffset(), state.getMap().getStartOffset());
      byteCount += segment.getBytesFrom(offset);
      if (!run.isEmpty()
          && (byteCount > state.getSegmentBytes() || run.getLast().getToOffset() != offset)) {
        break;
      }
      run.add(remaining.remove());
    }
    return run;
  }

  private void finishPass(boolean isComplete) {
    state.rewriteCount--;
    context.compressor.checkLog(state);
    onComplete.accept(isComplete);
  }
}
