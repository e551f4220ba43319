package io.stretchlog.storage.api;

/** Receives the outcome of writes, on the loop. */
public interface WalListener {
  /** Every record up to and including {@code position} is durable. */
  void onDurable(long position);

  /**
   * An I/O operation failed. Called at most once; no later write completes, and the node must stop.
   */
  void onFailure(Throwable cause);
}
