package io.stretchlog.bench.load;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stretchlog.bench.check.Payload;
import io.stretchlog.bench.workload.TestWorkloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ValueGeneratorTest {
  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir private Path directory;

  @Test
  void freightEventsAreJsonOfTheRequestedSize() throws IOException {
    ObjectMapper mapper =
        new ObjectMapper()
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    ValueGenerator generator = createGenerator("values=Freight-JSON");
    for (int size = 200; size < 12_000; size += 7) {
      byte[] value = generator.createValue(size, 1_800_000_000_000L, size, random);

      assertThat(value.length).isBetween(size - 30, size + 200);
      assertThat(mapper.readTree(readText(value)).get("schemaVersion").asInt()).isEqualTo(3);
    }
  }

  @Test
  void checksumCoversText() {
    byte[] value = createGenerator("values=freight-json").createValue(0, 0, 1000, random);
    Payload.writeHeader(null, 7, 0, value);
    assertThat(Payload.readId(null, value)).isEqualTo(7);

    value[value.length - 1]++;
    assertThat(Payload.readId(null, value)).isEqualTo(Payload.CORRUPT_ID);
  }

  @Test
  void fileSuppliesOneValuePerLine() throws IOException {
    Path file = Files.writeString(directory.resolve("Events.txt"), "\uFEFFOne\r\n\r\n#zwölf\nx");
    ValueGenerator generator = createGenerator("values.file=" + file);
    Set<String> texts = new HashSet<>();
    for (int i = 0; i < 100; i++) {
      texts.add(readText(generator.createValue(0, 0, 1000, random)));
    }

    assertThat(texts).containsExactlyInAnyOrder("One", "#zwölf", "x");
  }

  @Test
  void unusableFileIsRefused() throws IOException {
    Path file = directory.resolve("values");
    String setting = "values.file=" + file;
    assertThatThrownBy(() -> createGenerator(setting)).hasMessageContaining("NoSuchFile");
    Files.writeString(file, "\n \n");
    assertThatThrownBy(() -> createGenerator(setting)).hasMessageContaining("is empty");
    Files.writeString(file, "value", UTF_16);
    assertThatThrownBy(() -> createGenerator(setting)).hasMessageContaining("not UTF-8");
    assertThatThrownBy(() -> createGenerator(setting, "values=freight-json"))
        .hasMessageContaining("expected only one");
  }

  private static ValueGenerator createGenerator(String... overrides) {
    return ValueGenerator.create(TestWorkloads.createWorkload(overrides));
  }

  private static String readText(byte[] value) {
    return new String(value, Payload.HEADER_BYTES, value.length - Payload.HEADER_BYTES, UTF_8);
  }
}
