package io.stretchlog.coordinator;

import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.ControllerResult;
import java.util.function.Consumer;

/** The one operation of the {@link ControllerClient} that consumer groups need. */
public interface MetadataRefresher {
  /** See {@link ControllerClient#refreshMetadata}. */
  void refreshMetadata(long timeoutMillis, Consumer<ControllerResult> callback);
}
