package io.stretchlog.metadata.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemoteStorageConfigTest {
  @ParameterizedTest
  @CsvSource({", id/a/", "logs, logs/id/a/", "prod/logs/, prod/logs/id/a/"})
  void prefixMayEndWithASlash(String prefix, String expected) {
    assertThat(createConfig("https://s3.example.com/", prefix).formatKeyPrefix("id", "a"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "s3.example.com, logs, an http or https URL",
    "https://s3.example.com/bucket, logs, without a path",
    "https://s3.example.com, /logs, a relative path",
    "https://s3.example.com, logs/../other, a relative path"
  })
  void refusesAnAmbiguousLocation(String endpoint, String prefix, String expectedMessage) {
    assertThatThrownBy(() -> createConfig(endpoint, prefix))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static RemoteStorageConfig createConfig(String endpoint, String prefix) {
    return new RemoteStorageConfig(
        endpoint, "us-east-1", "bucket", prefix, null, Path.of("credentials"), null, null);
  }
}
