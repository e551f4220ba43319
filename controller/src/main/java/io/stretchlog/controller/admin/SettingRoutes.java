package io.stretchlog.controller.admin;

import io.stretchlog.admin.LiveSettingList;
import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.LiveSettings;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.transport.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The admin API's requests for {@link LiveSettings}. Runs on the controller leader. */
final class SettingRoutes {
  private final MetadataWriter writer;

  SettingRoutes(MetadataWriter writer) {
    this.writer = writer;
  }

  LiveSettingList listSettings() {
    MetadataImage image = writer.getCommittedImage();
    List<LiveSettingList.Entry> entries = new ArrayList<>(listEntries(image, null));
    image.getRegions().forEach(region -> entries.addAll(listEntries(image, region)));
    return new LiveSettingList(entries);
  }

  void changeSettings(AdminCall call) {
    LiveSettingList.ChangeRequest request = call.parseBody(LiveSettingList.ChangeRequest.class);
    call.requireAuthority(request.region());
    writer.update(
        call.getActor(),
        (image, delta) -> {
          if (image.getFeatureLevel() < FeatureLevel.LEVEL_2) {
            throw new RequestException(
                ControllerError.CONFLICT,
                "live settings need feature level 2: run 'stretchlog upgrade finalize'");
          }
          try {
            computeChange(image, delta, request);
          } catch (IllegalArgumentException e) {
            throw new RequestException(
                ControllerError.INVALID_CONFIG, String.valueOf(e.getMessage()));
          }
        },
        call.respondAfterCommit(this::listSettings));
  }

  private static void computeChange(
      MetadataImage image, MetadataDelta.Builder delta, LiveSettingList.ChangeRequest request) {
    Map<String, String> values = Objects.requireNonNullElse(request.set(), Map.of());
    for (String name : Objects.requireNonNullElse(request.reset(), List.<String>of())) {
      if (name == null || values.containsKey(name)) {
        throw new IllegalArgumentException("reset has '" + name + "', which is null or also set");
      }
      LiveSettings.changeValue(image, delta, request.region(), name, null);
    }
    values.forEach((name, text) -> {
      if (text == null) {
        throw new IllegalArgumentException("the value of " + name + " is null: use reset");
      }
      LiveSettings.changeValue(image, delta, request.region(), name, text);
    });
  }

  private static List<LiveSettingList.Entry> listEntries(
      MetadataImage image, @Nullable String region) {
    return LiveSettings.getValues(image, region).entrySet().stream()
        .map(entry -> new LiveSettingList.Entry(entry.getKey(), region, entry.getValue()))
        .toList();
  }
}
