package io.stretchlog.replication.api;

/** Decides which replication messages may share a compression history. Used on the core loop. */
public interface CompressionPolicy {
  /** Returns the scope, as in {@link CompressionScopes}, of the group's entries and proposals. */
  long getScope(long groupId);

  /** Returns the scope of headers, fragments and small messages, whatever their groups. */
  long getOtherScope();
}
