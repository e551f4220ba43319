package io.stretchlog.transport.netty;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A Netty loop that runs on its own thread, or as a guest on the thread of its parent loop.
 *
 * <p>The thread polls the sockets at most once per interval, so that one wake-up, one WAL write and
 * one packet per peer serve everything that arrived in it. A thread that was idle, or that is busy
 * for longer than the interval, is not delayed. Timers may be late by one interval.
 *
 * <p>A loop changes its thread only between two iterations: through the parent's task queue in one
 * direction, and through a semaphore in the other. {@link #inEventLoop} holds only while this loop
 * runs, not while another loop of the same thread does. See {@code journal/shared-loop-thread.md}.
 */
final class PacedLoop extends SingleThreadIoEventLoop {
  /** How long queued tasks may run before sockets are polled again; Netty's default is 1 s. */
  private static final long TASK_QUANTUM_MILLIS = 2;

  private final long intervalNanos;
  private final boolean defersTasks;
  private final GuestLoops guests;
  private final PollContext pollContext = new PollContext();
  private final Semaphore releaseByHost = new Semaphore(0);
  private volatile @Nullable Thread ownThread;
  private volatile boolean isPauseInterruptible;

  /** The loop whose thread runs this one, or null if its own thread does. */
  private volatile @Nullable PacedLoop host;

  /** Not volatile: a thread finds itself here only between its own two writes. */
  private @Nullable Thread runningThread;

  private @Nullable PacedLoop invitingHost;
  private long nextPollNanos = System.nanoTime();

  /**
   * Creates a loop whose thread starts with its first task.
   *
   * @param defersTasks whether tasks from other threads wait for the next poll. With guests, they
   *     always do.
   * @param sharingPolicy decides when the loops of {@link #addChild} are guests
   */
  PacedLoop(String name, long intervalNanos, boolean defersTasks, SharingPolicy sharingPolicy) {
    super(
        null,
        new DefaultThreadFactory(name),
        NettyChannels.createIoHandlerFactory(),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
    this.intervalNanos = intervalNanos;
    this.defersTasks = defersTasks;
    guests = new GuestLoops(this, sharingPolicy);
  }

  /** Lets {@code child}, which must have no children, run on this loop's thread. Thread-safe. */
  void addChild(PacedLoop child) {
    executeUnlessClosed(() -> guests.addChild(child));
  }

  /** Queues {@code task}; returns false if the loop has ended. Thread-safe. */
  boolean executeUnlessClosed(Runnable task) {
    try {
      execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      if (!isShuttingDown()) {
        throw e;
      }
      return false;
    }
  }

  /** See {@link NettyEventLoop#executeAfterGuests}. */
  void executeAfterGuests(Runnable task) {
    if (isOnOwnThread() && !guests.isEmpty()) {
      guests.deferTask(task);
    } else {
      task.run();
    }
  }

  /** Returns whether the caller runs on the thread that was started for this loop. */
  boolean isOnOwnThread() {
    return Thread.currentThread().equals(ownThread);
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return thread.equals(runningThread);
  }

  @Override
  public void execute(Runnable task) {
    super.execute(task);
    if (isPauseInterruptible) {
      LockSupport.unpark(ownThread);
    }
    wakeHost();
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    Future<?> termination = super.shutdownGracefully(quietPeriod, timeout, unit);
    wakeHost();
    return termination;
  }

  /** Follows the insertion of a task. A thread that takes over the loop later finds that task. */
  private void wakeHost() {
    PacedLoop currentHost = host;
    if (currentHost != null) {
      currentHost.ioHandler().wakeup();
    }
  }

  @Override
  protected void run() {
    ownThread = Thread.currentThread();
    enter();
    ioHandler().initialize();
    try {
      while (!isShuttingDown()) {
        runIteration();
        if (invitingHost != null) {
          runAsGuest(invitingHost);
        }
      }
    } finally {
      enter();
      guests.close();
    }
    do {
      ioHandler().prepareToDestroy();
    } while (!confirmShutdown());
    // The last tasks may have registered channels.
    ioHandler().prepareToDestroy();
  }

  private void runIteration() {
    long waitStartNanos = System.nanoTime();
    pauseUntilPoll();
    long startNanos = System.nanoTime();
    if (startNanos - nextPollNanos >= 0) {
      nextPollNanos = startNanos + intervalNanos;
      pollContext.activeIoNanos = 0;
      ioHandler().run(pollContext);
      startNanos = System.nanoTime() - pollContext.activeIoNanos;
    }
    runTasks();
    if (!guests.isEmpty()) {
      leave();
      guests.runIteration();
      enter();
    }
    guests.applyPolicy(startNanos - waitStartNanos);
  }

  private void pauseUntilPoll() {
    long remainingNanos = nextPollNanos - System.nanoTime();
    if (remainingNanos > 0) {
      // Published before the check for tasks, so a task that is added later ends the pause.
      isPauseInterruptible = !defersTasks && guests.isEmpty();
      if (pollContext.canBlock()) {
        LockSupport.parkNanos(remainingNanos);
      }
      isPauseInterruptible = false;
    }
  }

  private void runTasks() {
    runAllTasks(TimeUnit.MILLISECONDS.toNanos(TASK_QUANTUM_MILLIS));
  }

  private void enter() {
    runningThread = Thread.currentThread();
  }

  private void leave() {
    runningThread = null;
  }

  /** Asks this loop to move to the thread of {@code parent}. Thread-safe. */
  void invite(PacedLoop parent) {
    executeUnlessClosed(() -> invitingHost = parent);
  }

  /** Blocks the own thread until {@code parent} has released this loop. */
  private void runAsGuest(PacedLoop parent) {
    invitingHost = null;
    leave();
    if (parent.executeUnlessClosed(() -> parent.guests.addGuest(this))) {
      releaseByHost.acquireUninterruptibly();
    }
    enter();
  }

  @Nullable Thread getOwnThread() {
    return ownThread;
  }

  IoHandler getIoHandler() {
    return ioHandler();
  }

  // The host calls the following methods, on its thread.

  void setHost(PacedLoop parent) {
    host = parent;
  }

  /** Returns this loop to its own thread. */
  void releaseFromHost() {
    host = null;
    releaseByHost.release();
  }

  /** Runs one iteration, which never blocks. */
  void runOnHost(boolean pollsSockets) {
    enter();
    try {
      if (pollsSockets) {
        ioHandler().run(pollContext);
      }
      runTasks();
    } finally {
      leave();
    }
  }

  boolean hasWorkOnHost() {
    enter();
    boolean hasWork = hasWork();
    leave();
    return hasWork;
  }

  long getTimerDeadlineNanos() {
    return deadlineNanos();
  }

  private boolean hasWork() {
    return hasTasks() || hasScheduledTasks();
  }

  /** Tells the I/O handler how long it may block: until this loop or a guest has work. */
  private final class PollContext implements IoHandlerContext {
    long activeIoNanos;

    @Override
    public boolean canBlock() {
      return host == null && !hasWork() && !guests.hasWork();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return Math.max(0, deadlineNanos() - ticker().nanoTime());
    }

    @Override
    public long deadlineNanos() {
      return Math.min(getTimerDeadlineNanos(), guests.getTimerDeadlineNanos());
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long activeNanos) {
      activeIoNanos = activeNanos;
    }
  }
}
