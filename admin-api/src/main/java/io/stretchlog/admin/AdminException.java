package io.stretchlog.admin;

import io.stretchlog.metadata.ControllerError;
import java.io.IOException;
import java.io.Serial;

/** A controller answered with an error. */
public final class AdminException extends IOException {
  @Serial private static final long serialVersionUID = 1;

  private final int httpStatus;
  private final String error;

  public AdminException(int httpStatus, ErrorResponse response) {
    super(response.message());
    this.httpStatus = httpStatus;
    this.error = response.error();
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /**
   * Returns the name of a {@link ControllerError}, {@code UNAUTHENTICATED} or {@code FORBIDDEN}.
   */
  public String getError() {
    return error;
  }

  /** Returns whether the same request may succeed later. */
  public boolean isRetriable() {
    return error.equals(ControllerError.UNAVAILABLE.name())
        || error.equals(ControllerError.BLOCKED.name());
  }
}
