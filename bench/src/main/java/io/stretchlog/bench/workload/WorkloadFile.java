package io.stretchlog.bench.workload;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the Java properties syntax of workload files. Keys are converted to lower case. */
public final class WorkloadFile {
  private static final long MAX_BYTES = 1 << 20;

  private WorkloadFile() {}

  public static Map<String, String> readProperties(Path file) throws IOException {
    try {
      return parseProperties(readText(file, "workload file", MAX_BYTES));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Reads UTF-8 text without its byte order mark; errors call the file a {@code description}. */
  public static String readText(Path file, String description, long maxBytes) throws IOException {
    if (Files.isDirectory(file) || Files.size(file) > maxBytes) {
      throw new IOException(
          file + " is not a " + description + " of at most " + maxBytes + " bytes");
    }
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not UTF-8 text: save it as UTF-8", e);
    }
  }

  public static Map<String, String> parseProperties(String text) {
    Map<String, String> values = new TreeMap<>();
    // Properties.load would silently keep the last value of a repeated key.
    Properties collector =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            String name = normalizeKey(key.toString());
            String stripped = value.toString().strip();
            String previous = values.put(name, stripped);
            if (previous != null && !previous.equals(stripped)) {
              throw new IllegalArgumentException(
                  "workload key "
                      + name
                      + " is set twice, to '"
                      + previous
                      + "' and '"
                      + stripped
                      + "'");
            }
            return previous;
          }
        };
    try {
      collector.load(new StringReader(text.replace("\uFEFF", "")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return values;
  }

  static String normalizeKey(String key) {
    return key.strip().toLowerCase(Locale.ROOT);
  }
}
