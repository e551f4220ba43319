package io.stretchlog.transport;

/** One loop's access to an {@link OnDemandSessions}. */
public interface SessionKeeper {
  /** Records a use of {@code nodeId}, and dials it unless it is connected or the local node. */
  void keepSession(int nodeId);
}
