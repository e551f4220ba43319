package io.stretchlog.transport;

import org.agrona.collections.LongArrayList;

/**
 * Divides a payload into consecutive spans, and says which of them may be compressed together. The
 * compressed size of a span reveals what it has in common with earlier spans of its scope.
 */
public final class CompressionScopes {
  /** The scope of bytes that are sent as they are. */
  public static final long NONE = -1;

  /** The scope with the longest history, for a link whose data needs no separation. */
  public static final long SHARED = 0;

  /** Pairs of an end offset and a scope. */
  private final LongArrayList spans = new LongArrayList(2, Long.MIN_VALUE);

  /** Assigns {@code scope} to the bytes from the end of the previous span to {@code endOffset}. */
  public void addSpan(int endOffset, long scope) {
    if (!spans.isEmpty() && spans.getLong(spans.size() - 1) == scope) {
      spans.setLong(spans.size() - 2, endOffset);
    } else {
      spans.addLong(endOffset);
      spans.addLong(scope);
    }
  }

  public int getSpanCount() {
    return spans.size() / 2;
  }

  public int getEndOffset(int spanIndex) {
    return (int) spans.getLong(2 * spanIndex);
  }

  public long getScope(int spanIndex) {
    return spans.getLong(2 * spanIndex + 1);
  }
}
