package io.stretchlog.storage.remote;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The outcome of a request to an {@link ObjectStore}. */
public record StoreResult<T>(Status status, @Nullable T value, String message) {
  /** Only {@link #MISSING_KEY} says anything about an object. */
  public enum Status {
    SUCCESS,
    /** The bucket exists, and has no object with that key. */
    MISSING_KEY,
    /** The condition of a write does not hold. */
    CONFLICT,
    /** Any other outcome, such as a timeout or a refusal. A write may still take effect. */
    UNAVAILABLE
  }

  public static <T> StoreResult<T> createSuccess(T value) {
    return new StoreResult<>(Status.SUCCESS, value, "");
  }

  public static <T> StoreResult<T> createFailure(Status status, String message) {
    return new StoreResult<>(status, null, message);
  }

  public boolean isSuccess() {
    return status == Status.SUCCESS;
  }

  /** Returns the value of a success. */
  public T getValue() {
    return Objects.requireNonNull(value, message);
  }
}
