package io.stretchlog.bench.load;

import io.stretchlog.bench.check.Payload;
import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.Workload;
import java.nio.file.Path;
import java.util.SplittableRandom;

/** Creates record values before {@link Payload#writeHeader} overwrites their first bytes. */
public interface ValueGenerator {
  /** Returns a new array of about {@code size} bytes, at least a header. Thread-safe. */
  byte[] createValue(int topic, long epochMillis, int size, SplittableRandom random);

  /** Returns the generator that {@code values} and {@code values.file} select. */
  static ValueGenerator create(Workload workload) {
    if (!workload.getString(Key.VALUES_FILE).isEmpty()) {
      return new FileValues(Path.of(workload.getString(Key.VALUES_FILE)));
    }
    return workload.getString(Key.VALUES).equals("freight-json")
        ? new FreightEvents(workload.getLong(Key.SEED))
        : (topic, epochMillis, size, random) -> Payload.createRandomValue(size, random);
  }
}
