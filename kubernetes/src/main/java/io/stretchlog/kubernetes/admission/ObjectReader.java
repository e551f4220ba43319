package io.stretchlog.kubernetes.admission;

import io.fabric8.kubernetes.api.model.HasMetadata;
import org.jspecify.annotations.Nullable;

/** Reads the region's objects from the API server. */
public interface ObjectReader {
  /** Returns null if the object does not exist. */
  <T extends HasMetadata> @Nullable T findObject(Class<T> type, String name);
}
