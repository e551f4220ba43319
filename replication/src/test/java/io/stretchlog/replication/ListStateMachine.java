package io.stretchlog.replication;

import io.stretchlog.replication.api.StateMachine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Appends the number at the start of each command to a list; the result is its position. */
final class ListStateMachine implements StateMachine {
  final List<Long> values = new ArrayList<>();

  static byte[] createCommand(long value, int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes).putLong(value).array();
  }

  @Override
  public long apply(long index, byte[] command) {
    values.add(ByteBuffer.wrap(command).getLong());
    return values.size() - 1;
  }

  @Override
  public byte[] takeSnapshot() {
    ByteBuffer buffer = ByteBuffer.allocate(values.size() * Long.BYTES);
    values.forEach(buffer::putLong);
    return buffer.array();
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    values.clear();
    for (ByteBuffer buffer = ByteBuffer.wrap(snapshot); buffer.hasRemaining(); ) {
      values.add(buffer.getLong());
    }
  }

  @Override
  public void installSnapshot(long appliedIndex, long snapshotIndex, byte[] snapshot) {
    restoreSnapshot(snapshotIndex, snapshot);
  }

  @Override
  public boolean consumesDiskSpace(byte[] command) {
    return true;
  }
}
