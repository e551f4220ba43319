package io.stretchlog.bench.load;

import io.stretchlog.bench.check.Findings;
import io.stretchlog.bench.check.SendProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What one shard measured and checked.
 *
 * @param ackTimes counts by {@code IsolationWindow.createAckTimeKey}
 * @param maxFirstDeliveryMicros by the region of the producer, then by the scheduled second
 * @param sendProgress by producer; only of those without idempotence
 * @param gatewayIndexes see {@link TopicAdmin#readGatewayIndexes}; empty unless a fault needs them
 */
public record ShardOutput(
    ShardId shard,
    long startEpochMs,
    Map<String, LatencySeries.Encoded> series,
    Map<String, Long> counters,
    Map<String, Long> errors,
    Map<String, String> firstErrorMessages,
    Map<Long, Long> ackTimes,
    Map<String, Map<Integer, Long>> maxFirstDeliveryMicros,
    Map<Integer, SendProgress> sendProgress,
    Map<String, Integer> gatewayIndexes,
    Findings findings,
    List<String> incompleteReasons) {

  /** Reads all outputs in {@code directory} and its subdirectories. */
  public static List<ShardOutput> readAll(Path directory) throws IOException {
    List<ShardOutput> outputs = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path :
          paths
              .filter(item -> item.toFile().getName().matches("load-.*\\.json\\.gz"))
              .sorted()
              .toList()) {
        try {
          outputs.add(Json.decodeCompressed(Files.readAllBytes(path), ShardOutput.class));
        } catch (IOException e) {
          throw new IOException(path + " is not a shard output: " + e.getMessage(), e);
        }
      }
    }
    if (outputs.isEmpty()) {
      throw new IOException("found no load-*.json.gz under " + directory);
    }
    return outputs;
  }

  public void writeTo(Path directory) throws IOException {
    Files.write(
        Files.createDirectories(directory).resolve("load-" + shard.formatName() + ".json.gz"),
        Json.encodeCompressed(this));
  }
}
