package io.stretchlog.raft;

/** A growable ring buffer of entries with constant-time range sizes. Empty, it holds no arrays. */
final class EntryRing {
  /** Approximate heap size of an entry without its payload. */
  static final int ENTRY_OVERHEAD_BYTES = 96;

  private static final int MIN_CAPACITY = 4;

  /** The size of a smaller ring fluctuates too much for shrinking to last. */
  private static final int MAX_UNSHRUNK_CAPACITY = 32;

  private static final Entry[] NO_ENTRIES = {};
  private static final long[] NO_TOTALS = {};

  private Entry[] entries = NO_ENTRIES;

  /** For each slot, the bytes of all entries ever added up to and including its own. */
  private long[] byteTotals = NO_TOTALS;

  private long removedByteTotal;
  private long addedByteTotal;
  private int head;
  private int size;

  int size() {
    return size;
  }

  Entry get(int position) {
    return entries[getSlot(position)];
  }

  /** Returns the bytes of the first {@code count} entries. */
  long getPrefixBytes(int count) {
    if (count == size) {
      return addedByteTotal - removedByteTotal;
    }
    return count == 0 ? 0 : byteTotals[getSlot(count - 1)] - removedByteTotal;
  }

  void add(Entry entry) {
    if (size == entries.length) {
      resize(Math.max(MIN_CAPACITY, size * 2));
    }
    int slot = getSlot(size);
    entries[slot] = entry;
    addedByteTotal += ENTRY_OVERHEAD_BYTES + entry.payload().length;
    byteTotals[slot] = addedByteTotal;
    size++;
  }

  void removeFirst(int count) {
    removedByteTotal += getPrefixBytes(count);
    clearSlots(0, count);
    head = getSlot(count);
    size -= count;
    if (size == 0) {
      entries = NO_ENTRIES;
      byteTotals = NO_TOTALS;
      head = 0;
    } else if (size * 8 <= entries.length && entries.length > MAX_UNSHRUNK_CAPACITY) {
      resize(Integer.highestOneBit(size) * 4);
    }
  }

  /** Keeps the first {@code count} entries. */
  void truncate(int count) {
    addedByteTotal = removedByteTotal + getPrefixBytes(count);
    clearSlots(count, size);
    size = count;
  }

  @SuppressWarnings("NullAway") // Slots outside [0, size) are never read.
  private void clearSlots(int fromPosition, int toPosition) {
    for (int position = fromPosition; position < toPosition; position++) {
      entries[getSlot(position)] = null;
    }
  }

  /** {@code capacity} is a power of two. */
  private void resize(int capacity) {
    Entry[] newEntries = new Entry[capacity];
    long[] newTotals = new long[capacity];
    for (int position = 0; position < size; position++) {
      newEntries[position] = entries[getSlot(position)];
      newTotals[position] = byteTotals[getSlot(position)];
    }
    entries = newEntries;
    byteTotals = newTotals;
    head = 0;
  }

  private int getSlot(int position) {
    return (head + position) & (entries.length - 1);
  }
}
