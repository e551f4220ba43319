package io.stretchlog.broker;

import io.stretchlog.metadata.wire.Inspection;
import io.stretchlog.partition.Partitions;
import io.stretchlog.partition.ReadResult;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Answers one query for the offsets, sizes and batch ages of local replicas. It reads in small
 * slices, so that live traffic keeps the loop and the disk. Runs on the loop.
 */
final class LogInspection {
  private static final long TIMEOUT_MILLIS = 900;
  private static final int READS_PER_SLICE = 64;

  private record AgeQuery(Inspection.Log.Builder log, long offset) {}

  private final EventLoop loop;
  private final Partitions partitions;
  private final Consumer<Inspection.Response> responder;
  private final List<Inspection.Log.Builder> logs = new ArrayList<>();

  /** The largest lags come first, in case the time does not suffice for all. */
  private final PriorityQueue<AgeQuery> ageQueries =
      new PriorityQueue<>(
          Comparator.comparingLong(query -> query.offset() - query.log().getEndOffset()));

  private int pendingReadCount;
  private boolean isFinished;

  LogInspection(EventLoop loop, Partitions partitions, Consumer<Inspection.Response> responder) {
    this.loop = loop;
    this.partitions = partitions;
    this.responder = responder;
  }

  void inspectLogs(List<Inspection.LogQuery> queries) {
    queries.stream()
        .filter(query -> partitions.isEndCurrent(query.getGroupId()))
        .forEach(this::addLog);
    loop.scheduleMillis(TIMEOUT_MILLIS, this::sendResponse);
    readSlice();
  }

  private void addLog(Inspection.LogQuery query) {
    long groupId = query.getGroupId();
    var log =
        Inspection.Log.newBuilder()
            .setGroupId(groupId)
            .setStartOffset(partitions.getLogStartOffset(groupId))
            .setEndOffset(partitions.getEndOffset(groupId))
            .setSizeBytes(partitions.getSizeBytes(groupId))
            .setStoredBytes(partitions.getStoredBytes(groupId));
    logs.add(log);
    for (long offset : query.getOffsetsList()) {
      if (Math.max(offset, log.getStartOffset()) >= log.getEndOffset()) {
        log.putAgeMillis(offset, 0);
      } else {
        ageQueries.add(new AgeQuery(log, offset));
      }
    }
  }

  private void readSlice() {
    if (isFinished || ageQueries.isEmpty()) {
      sendResponse();
      return;
    }
    pendingReadCount = Math.min(READS_PER_SLICE, ageQueries.size());
    for (int count = pendingReadCount; count > 0; count--) {
      AgeQuery query = ageQueries.remove();
      long offset = Math.max(query.offset(), query.log().getStartOffset());
      partitions.read(query.log().getGroupId(), offset, 1, 0, result -> finishRead(query, result));
    }
  }

  private void finishRead(AgeQuery query, ReadResult result) {
    if (!result.batches().isEmpty()) {
      long ageMillis = partitions.getTimeMillis() - result.batches().getFirst().getMaxTimestamp();
      query.log().putAgeMillis(query.offset(), Math.max(0, ageMillis));
    }
    if (--pendingReadCount == 0) {
      loop.scheduleMillis(1, this::readSlice);
    }
  }

  private void sendResponse() {
    if (!isFinished) {
      isFinished = true;
      var response = Inspection.Response.newBuilder();
      logs.forEach(response::addLogs);
      responder.accept(response.build());
    }
  }
}
