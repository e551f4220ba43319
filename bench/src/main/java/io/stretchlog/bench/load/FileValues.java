package io.stretchlog.bench.load;

import io.stretchlog.bench.check.Payload;
import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/** Draws each value from the lines of a user's file. Immutable. */
final class FileValues implements ValueGenerator {
  private static final long MAX_FILE_BYTES = 64 << 20;

  private final List<String> lines;

  FileValues(Path file) {
    try {
      lines =
          WorkloadFile.readText(file, "values file", MAX_FILE_BYTES)
              .lines()
              .filter(line -> !line.isBlank())
              .toList();
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + Key.VALUES_FILE + ": " + e, e);
    }
    if (lines.isEmpty()) {
      throw new IllegalArgumentException(
          Key.VALUES_FILE + "=" + file + " is empty; expected one value per line");
    }
  }

  @Override
  public byte[] createValue(int topic, long epochMillis, int size, SplittableRandom random) {
    return Payload.createTextValue(lines.get(random.nextInt(lines.size())));
  }
}
