package io.stretchlog.controller.placement;

import io.stretchlog.controller.lease.ChangeConfirmer;
import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Topic;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reserves a deleted topic's name while its replicas in two regions may have missed the deletion.
 * They would be a quorum, and acknowledge writes that clients mean for the name's next topic. It
 * stays reserved until every broker has applied the deletion or lost its lease, because one alone
 * would serve the old records and offsets under that name.
 */
public final class DeletedTopics {
  /** A setting, because every release preserves those that it does not know. */
  private static final String KEY_PREFIX = "deleted_topic/";

  private static final long POLL_MILLIS = 100;

  /** Longer than a read lease, and shorter than the timeout of a broker's request. */
  private static final long RELEASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** The metadata version of a deletion, and the brokers that had replicas of the topic. */
  private record Reservation(long version, List<Integer> brokerIds) {
    static Reservation parse(String text) {
      int index = text.indexOf(':');
      return new Reservation(
          Long.parseLong(text.substring(0, index)),
          Stream.of(text.substring(index + 1).split(",")).map(Integer::valueOf).toList());
    }

    String format() {
      return brokerIds.stream()
          .map(String::valueOf)
          .collect(Collectors.joining(",", version + ":", ""));
    }
  }

  private final EventLoop loop;
  private final MetadataWriter writer;
  private final NodeReports reports;
  private final ChangeConfirmer changes;

  public DeletedTopics(
      EventLoop loop, MetadataWriter writer, NodeReports reports, ChangeConfirmer changes) {
    this.changes = changes;
    this.loop = loop;
    this.writer = writer;
    this.reports = reports;
  }

  static void reserveName(MetadataImage image, MetadataDelta.Builder delta, Topic topic) {
    List<Integer> brokerIds =
        topic.groupIds().stream()
            .flatMap(groupId -> image.getPartition(groupId).getMembers().stream())
            .map(ReplicaId::nodeId)
            .distinct()
            .sorted()
            .toList();
    delta.putSetting(
        KEY_PREFIX + topic.name(), new Reservation(image.getVersion() + 1, brokerIds).format());
  }

  static void requireReleased(MetadataImage image, String name) {
    String text = image.getSettings().get(KEY_PREFIX + name);
    if (text != null) {
      throw new RequestException(
          ControllerError.UNAVAILABLE,
          "topic '%s' is still being deleted: of its brokers %s, those of two regions must confirm the deletion first, and all others must confirm it or lose their leases"
              .formatted(name, Reservation.parse(text).brokerIds()));
    }
  }

  /** Releases names until the writer is closed. */
  public void start() {
    loop.scheduleAligned(POLL_MILLIS, this::releaseNames);
  }

  /** Runs {@code callback} as soon as {@code name} is not reserved, or after a timeout. */
  public void awaitRelease(String name, Runnable callback) {
    awaitRelease(name, loop.nanoTime() + RELEASE_TIMEOUT_NANOS, callback);
  }

  private void awaitRelease(String name, long deadlineNanos, Runnable callback) {
    if (writer.getPendingImage().getSettings().containsKey(KEY_PREFIX + name)
        && !writer.isClosed()
        && loop.nanoTime() - deadlineNanos < 0) {
      loop.scheduleMillis(POLL_MILLIS, () -> awaitRelease(name, deadlineNanos, callback));
    } else {
      callback.run();
    }
  }

  private void releaseNames() {
    if (writer.isClosed()) {
      return;
    }
    MetadataImage image = writer.getCommittedImage();
    List<Map.Entry<String, String>> settings =
        image.getSettings(KEY_PREFIX).entrySet().stream()
            .filter(entry -> !canFormQuorum(image, Reservation.parse(entry.getValue())))
            .toList();
    if (settings.isEmpty()) {
      loop.scheduleAligned(POLL_MILLIS, this::releaseNames);
      return;
    }
    changes
        .delaySuccess(result -> {
          if (result.isSuccess() && !writer.isClosed()) {
            writer.update((pending, delta) ->
                settings.stream()
                    .filter(entry -> pending.getSettings().entrySet().contains(entry))
                    .forEach(entry -> delta.removeSetting(entry.getKey())));
          }
          loop.scheduleAligned(POLL_MILLIS, this::releaseNames);
        })
        .accept(ControllerResult.SUCCESS);
  }

  private boolean canFormQuorum(MetadataImage image, Reservation reservation) {
    return reservation.brokerIds().stream()
            .filter(brokerId -> reports.getAppliedVersion(brokerId) < reservation.version())
            .map(image::getNode)
            .filter(broker -> broker.state() != Node.State.DECOMMISSIONED)
            .map(Node::region)
            .distinct()
            .count()
        > 1;
  }
}
