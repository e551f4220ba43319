package io.stretchlog.kafka;

import io.stretchlog.partition.PeerMessageFuzzer;
import io.stretchlog.storage.SegmentFuzzer;
import io.stretchlog.storage.WalFuzzer;
import io.stretchlog.transport.netty.PeerFrameFuzzer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs every Jazzer target on its seeds, its past findings and seeded mutations of both. It is in
 * this module because only this one has all targets on its class path. It also writes the initial
 * corpus for {@code bin/fuzz}.
 */
class FuzzTargetsTest {
  enum Target {
    KAFKA_FRAMES(KafkaFrameFuzzer::fuzzerTestOneInput, KafkaFrameFuzzer.createSeeds(), 1_000),
    PEER_FRAMES(PeerFrameFuzzer::fuzzerTestOneInput, PeerFrameFuzzer.createSeeds(), 5_000),
    PEER_MESSAGES(PeerMessageFuzzer::fuzzerTestOneInput, PeerMessageFuzzer.createSeeds(), 500),
    WAL(WalFuzzer::fuzzerTestOneInput, WalFuzzer.createSeeds(), 300),
    SEGMENTS(SegmentFuzzer::fuzzerTestOneInput, SegmentFuzzer.createSeeds(), 200);

    private final ThrowingConsumer<byte[]> entryPoint;
    private final List<byte[]> seeds;
    private final int mutationCount;

    Target(ThrowingConsumer<byte[]> entryPoint, List<byte[]> seeds, int mutationCount) {
      this.entryPoint = entryPoint;
      this.seeds = seeds;
      this.mutationCount = mutationCount;
    }
  }

  @AfterAll
  static void stopBroker() {
    KafkaFrameFuzzer.fuzzerTearDown();
  }

  @ParameterizedTest
  @EnumSource
  void survivesSeedsFindingsAndMutations(Target target) throws IOException {
    List<byte[]> corpus = new ArrayList<>(target.seeds);
    for (String line : Files.readAllLines(Path.of("src/test/resources/fuzz-findings.txt"))) {
      if (line.startsWith(target + " ")) {
        corpus.add(HexFormat.of().parseHex(line.split(" ")[1]));
      }
    }
    Path corpusDirectory = Files.createDirectories(Path.of("target/fuzz", target.name()));
    for (int index = 0; index < corpus.size(); index++) {
      Files.write(corpusDirectory.resolve("seed-" + index), corpus.get(index));
    }
    corpus.forEach(input -> runTarget(target, input));
    Random random = new Random(1);
    for (int index = 0; index < target.mutationCount; index++) {
      runTarget(target, mutateInput(corpus.get(index % corpus.size()), random));
    }
  }

  private static byte[] mutateInput(byte[] seed, Random random) {
    int length = random.nextInt(10) == 0 ? 1 + random.nextInt(seed.length + 8) : seed.length;
    byte[] input = Arrays.copyOf(seed, length);
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      input[random.nextInt(length)] = (byte) random.nextInt(random.nextBoolean() ? 4 : 256);
    }
    return input;
  }

  private static void runTarget(Target target, byte[] input) {
    try {
      target.entryPoint.accept(input);
    } catch (Throwable e) {
      throw new AssertionError(
          "failing input: " + target + " " + HexFormat.of().formatHex(input), e);
    }
  }
}
