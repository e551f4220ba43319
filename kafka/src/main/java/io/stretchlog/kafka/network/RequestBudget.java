package io.stretchlog.kafka.network;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The memory of all connections' unanswered requests. Thread-safe.
 *
 * <p>Beyond the limit is a reserve for connections that hold less than an equal share of it. They
 * are read at once, so other connections' backlogs do not delay them ahead of the Produce window.
 */
public final class RequestBudget {
  /**
   * A connection may hold one frame of 16 KiB, or several smaller ones, whatever the others hold.
   */
  private static final int GUARANTEED_BYTES = 17 << 10;

  private static final int RESERVE_DIVISOR = 8;

  private final MemoryBudget budget;

  /** The accounts that hold more than {@link #GUARANTEED_BYTES}. */
  private final AtomicInteger largeAccountCount = new AtomicInteger();

  RequestBudget(long limitBytes) {
    budget = new MemoryBudget(limitBytes);
  }

  /** Returns the bytes of all accounts, and their limit without the reserve. */
  public MemoryBudget getTotal() {
    return budget;
  }

  Account createAccount() {
    return new Account();
  }

  /** Reserves {@code bytes} until {@link #endTurn}, and then runs {@code onTurn} on any thread. */
  void awaitTurn(int bytes, Runnable onTurn) {
    budget.acquireWhenAvailable(bytes, onTurn);
  }

  void endTurn(int reservedBytes) {
    budget.release(reservedBytes);
  }

  /** The bytes of one connection. Confined to its loop. */
  final class Account {
    private long chargedBytes;

    private Account() {}

    long getChargedBytes() {
      return chargedBytes;
    }

    /** Returns whether a frame of {@code frameBytes} may be charged without a turn. */
    boolean canAdmit(int frameBytes) {
      long totalBytes = chargedBytes + frameBytes;
      long reserveBytes = budget.getLimitBytes() / RESERVE_DIVISOR;
      return !budget.isExhausted()
          || totalBytes <= GUARANTEED_BYTES
          || (budget.getUsedBytes() < budget.getLimitBytes() + reserveBytes
              && totalBytes <= reserveBytes / (largeAccountCount.get() + 1));
    }

    void charge(long bytes) {
      addBytes(bytes);
      budget.acquire(bytes);
    }

    void release(long bytes) {
      addBytes(-bytes);
      budget.release(bytes);
    }

    private void addBytes(long bytes) {
      boolean wasLarge = chargedBytes > GUARANTEED_BYTES;
      chargedBytes += bytes;
      if (wasLarge != (chargedBytes > GUARANTEED_BYTES)) {
        largeAccountCount.addAndGet(wasLarge ? -1 : 1);
      }
    }
  }
}
