package io.stretchlog.storage.wal;

import io.stretchlog.storage.proto.WalRecord;
import java.util.ArrayList;
import java.util.List;

/** The records that a loop has queued since it last took the lock of the {@link WalQueue}. */
final class RecordBatch {
  private final List<WalRecord> records = new ArrayList<>();
  private final List<WalRecord> nodeValueRecords = new ArrayList<>();
  private long byteCount;

  void addRecord(WalRecord record) {
    records.add(record);
    byteCount += record.getSerializedSize();
    if (record.hasNodeValue()) {
      nodeValueRecords.add(record);
    }
  }

  List<WalRecord> getRecords() {
    return records;
  }

  /** Returns those of {@link #getRecords} that set a node value. */
  List<WalRecord> getNodeValueRecords() {
    return nodeValueRecords;
  }

  long getByteCount() {
    return byteCount;
  }

  void clear() {
    records.clear();
    nodeValueRecords.clear();
    byteCount = 0;
  }
}
