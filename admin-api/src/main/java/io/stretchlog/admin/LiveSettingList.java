package io.stretchlog.admin;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The settings that have been changed while the cluster runs. */
public record LiveSettingList(List<Entry> settings) {
  public static final String PATH = "/v1/settings";

  /** One value. The {@code region} of a cluster-wide one is null. */
  public record Entry(String name, @Nullable String region, String value) {}

  /** Sets and removes values of {@code region}, or of the cluster if that is null, atomically. */
  public record ChangeRequest(
      @Nullable String region, @Nullable Map<String, String> set, @Nullable List<String> reset) {}
}
