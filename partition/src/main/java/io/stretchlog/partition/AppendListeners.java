package io.stretchlog.partition;

import java.util.Arrays;

/**
 * The listeners of one replica, in registration order. The array is copied on change, so that
 * notifying allocates nothing and a listener may add or remove listeners.
 */
public final class AppendListeners {
  private static final AppendListener[] NONE = {};

  private AppendListener[] listeners = NONE;

  public void addListener(AppendListener listener) {
    listeners = Arrays.copyOf(listeners, listeners.length + 1);
    listeners[listeners.length - 1] = listener;
  }

  public void removeListener(AppendListener listener) {
    int index = findListener(listener);
    if (index >= 0) {
      AppendListener[] remaining = Arrays.copyOf(listeners, listeners.length - 1);
      System.arraycopy(listeners, index + 1, remaining, index, remaining.length - index);
      listeners = remaining;
    }
  }

  /** Calls each listener, except one that an earlier call has removed. */
  public void notifyListeners(long groupId) {
    AppendListener[] notified = listeners;
    for (AppendListener listener : notified) {
      if (notified == listeners || findListener(listener) >= 0) {
        listener.onAppend(groupId);
      }
    }
  }

  public boolean isEmpty() {
    return listeners.length == 0;
  }

  private int findListener(AppendListener listener) {
    return Arrays.asList(listeners).indexOf(listener);
  }
}
