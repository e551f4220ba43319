package io.stretchlog.transport.netty;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/** What the {@link FrameCompressor}s of a node have in common. Thread-safe. */
final class CompressionUsage {
  /** Bounds the native memory for separate scopes, of about 0.5 MB each. */
  private static final int MAX_EXTRA_CONTEXT_COUNT = 512;

  /** A connection needs no permit for its first context. */
  final Semaphore contextPermits = new Semaphore(MAX_EXTRA_CONTEXT_COUNT);

  final LongAdder inputBytes = new LongAdder();
  final LongAdder outputBytes = new LongAdder();
}
