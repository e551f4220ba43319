package io.stretchlog.controller;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stretchlog.admin.GroupList;
import io.stretchlog.admin.TrafficInfo;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.monitoring.MetricWriter;
import io.stretchlog.transport.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Exports the groups with the largest lag and the busiest topics. A scrape requests the figures for
 * the next one, so a cluster that is not scraped pays nothing. Runs on the loop.
 */
final class LoadMetrics {
  private static final int MAX_SERIES_COUNT = 50;
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(9);
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private final EventLoop loop;
  private final ControllerNode node;
  private long nextRequestNanos;
  private @Nullable GroupList groups;
  private @Nullable TrafficInfo traffic;

  LoadMetrics(EventLoop loop, ControllerNode node) {
    this.loop = loop;
    this.node = node;
    nextRequestNanos = loop.nanoTime();
  }

  void writeMetrics(MetricWriter writer) {
    if (groups != null) {
      writeLag(writer, groups.groups());
    }
    if (traffic != null) {
      traffic.topics().stream().limit(MAX_SERIES_COUNT).forEach(topic -> writeTopic(writer, topic));
    }
    if (loop.nanoTime() - nextRequestNanos >= 0) {
      nextRequestNanos = loop.nanoTime() + MIN_INTERVAL_NANOS;
      requestFromLeader(GroupList.PATH, GroupList.class, result -> groups = result.orElse(null));
      requestFromLeader(
          TrafficInfo.PATH, TrafficInfo.class, result -> traffic = result.orElse(null));
    }
  }

  private static void writeLag(MetricWriter writer, List<GroupList.Summary> groups) {
    groups.stream()
        .limit(MAX_SERIES_COUNT)
        .forEach(group -> {
          String[] labels = {"group", group.name()};
          writer.addGauge(
              "cluster_group_lag_records",
              "Offsets after the group's committed ones.",
              group.lagRecords(),
              labels);
          writer.addGauge(
              "cluster_group_lag_seconds",
              "Age of the oldest batch after the group's committed offsets.",
              group.lagMillis() / 1000.0,
              labels);
        });
  }

  private static void writeTopic(MetricWriter writer, TrafficInfo.TopicTraffic topic) {
    String[] labels = {"topic", topic.topic()};
    writer.addGauge(
        "cluster_topic_written_bytes_per_second",
        "Acknowledged bytes in a sampled second.",
        topic.rates().writtenBytesPerSecond(),
        labels);
    writer.addGauge(
        "cluster_topic_read_bytes_per_second",
        "Fetched bytes in a sampled second.",
        topic.rates().readBytesPerSecond(),
        labels);
  }

  private <T> void requestFromLeader(String path, Class<T> type, Consumer<Optional<T>> callback) {
    node.executeAdminRequest(
        Wire.AdminRequest.newBuilder().setMethod("GET").setPath(path).build(),
        response -> callback.accept(parseResponse(response, type)));
  }

  private static <T> Optional<T> parseResponse(Wire.ControllerResponse response, Class<T> type) {
    try {
      return MetadataCodec.decodeResult(response).isSuccess()
          ? Optional.of(JSON.readValue(response.getAdminBody().newInput(), type))
          : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
