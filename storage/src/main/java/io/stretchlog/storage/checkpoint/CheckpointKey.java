package io.stretchlog.storage.checkpoint;

import com.google.protobuf.ByteString;
import io.stretchlog.storage.proto.Mutation;

/** The kinds of keys in the {@link CheckpointFile}. A key is a prefix and a name. */
public enum CheckpointKey {
  BOOT("boot"),
  REPLAY("wal"),
  GROUP("group/"),
  NODE_VALUE("value/"),
  LOG("log/"),
  SEGMENT("segment/"),
  EXTENTS("extents/"),
  /** Named by a log id, a slash and a page id. Format version 3. */
  CATALOG("catalog/"),
  /** Named by the path of a small file that must exist. Earlier releases preserve and ignore it. */
  SMALL_FILE("file/");

  private final String prefix;

  CheckpointKey(String prefix) {
    this.prefix = prefix;
  }

  String getPrefix() {
    return prefix;
  }

  /** Returns the mutation that sets the key with {@code name}. */
  public Mutation put(Object name, ByteString value) {
    return Mutation.newBuilder().setKey(prefix + name).setValue(value).build();
  }

  /** Returns the mutation that deletes the key with {@code name}. */
  public Mutation delete(Object name) {
    return Mutation.newBuilder().setKey(prefix + name).build();
  }
}
