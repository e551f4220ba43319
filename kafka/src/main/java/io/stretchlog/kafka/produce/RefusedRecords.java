package io.stretchlog.kafka.produce;

import org.agrona.collections.Long2LongHashMap;

/**
 * The records of one partition that were refused on a connection, by fingerprint, in the order in
 * which the client first sent them. Records with equal timestamps and contents count once.
 */
final class RefusedRecords {
  private static final long MISSING = -1;

  private final Long2LongHashMap indexesByFingerprint = new Long2LongHashMap(MISSING);
  private int acceptedCount;

  void addRecords(long[] fingerprints) {
    for (long fingerprint : fingerprints) {
      indexesByFingerprint.putIfAbsent(fingerprint, getRecordCount());
    }
  }

  /** Marks a batch's records as accepted, unless one would precede an earlier refused record. */
  boolean tryAcceptRecords(long[] fingerprints) {
    int nextIndex = acceptedCount;
    for (long fingerprint : fingerprints) {
      long index = indexesByFingerprint.get(fingerprint);
      if (index == MISSING ? nextIndex < getRecordCount() : index > nextIndex) {
        return false;
      }
      nextIndex += index == nextIndex ? 1 : 0;
    }
    acceptedCount = nextIndex;
    return true;
  }

  boolean isComplete() {
    return acceptedCount == getRecordCount();
  }

  int getRecordCount() {
    return indexesByFingerprint.size();
  }
}
