package io.stretchlog.transport.netty;

import io.netty.channel.IoEventLoop;
import io.netty.util.concurrent.Future;
import io.stretchlog.transport.AfterBatchQueue;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.PublicationStage;
import io.stretchlog.transport.Timer;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link EventLoop}: one thread at a time runs it, and the Netty channels registered
 * on {@link #getNettyLoop}. The first exception from a task goes to the fatal-error handler, and no
 * further task runs, because the state that the loop owns can no longer be trusted.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 10;

  private final PacedLoop loop;

  /** The loop on whose thread {@link #loop} can run as a guest; itself if it has no parent. */
  private final PacedLoop rootLoop;

  private final Consumer<Throwable> onFatalError;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final AfterBatchQueue afterBatchTasks = new AfterBatchQueue();
  private final Runnable afterBatchPass = this::runAfterBatchTasks;
  private final List<NettyEventLoop> childLoops = new CopyOnWriteArrayList<>();

  /** Shared with the parent and the child loops. */
  private final AtomicBoolean failed;

  private volatile @Nullable Thread suspendingThread;
  private boolean isAfterBatchPassScheduled;

  NettyEventLoop(PacedLoop loop, Consumer<Throwable> onFatalError) {
    this(loop, loop, onFatalError, new AtomicBoolean());
  }

  private NettyEventLoop(
      PacedLoop loop, PacedLoop rootLoop, Consumer<Throwable> onFatalError, AtomicBoolean failed) {
    this.loop = loop;
    this.rootLoop = rootLoop;
    this.failed = failed;
    this.onFatalError = onFatalError;
  }

  /**
   * Creates a loop whose thread is named after {@code name}.
   *
   * @param onFatalError runs on the loop, and should stop the process
   */
  public static NettyEventLoop start(String name, Consumer<Throwable> onFatalError) {
    return new NettyEventLoop(new PacedLoop(name, 0, false, SharingPolicy.NEVER), onFatalError);
  }

  /**
   * Like {@link #start}, but polls the sockets at most once per {@code pollIntervalNanos}. Its
   * thread also runs the child loops, until it falls behind.
   *
   * @param defersTasks whether tasks from other threads wait for the next poll
   */
  public static NettyEventLoop startPaced(
      String name, long pollIntervalNanos, boolean defersTasks, Consumer<Throwable> onFatalError) {
    SharingPolicy policy = new UtilizationPolicy(System.nanoTime());
    return new NettyEventLoop(
        new PacedLoop(name, pollIntervalNanos, defersTasks, policy), onFatalError);
  }

  @Override
  public NettyEventLoop startChildLoop(String name, long pollIntervalNanos) {
    PacedLoop childLoop = new PacedLoop(name, pollIntervalNanos, true, SharingPolicy.NEVER);
    NettyEventLoop child = new NettyEventLoop(childLoop, rootLoop, onFatalError, failed);
    rootLoop.addChild(childLoop);
    childLoops.add(child);
    return child;
  }

  /**
   * Calls {@code task} while the present child loops run nothing, so that it may construct their
   * state. No task may have been submitted to them before.
   */
  public <T> T callBeforeChildLoops(Callable<T> task) throws Exception {
    List<NettyEventLoop> children = List.copyOf(childLoops);
    Semaphore resumption = new Semaphore(0);
    for (NettyEventLoop child : children) {
      child.suspendingThread = Thread.currentThread();
      child.execute(resumption::acquireUninterruptibly);
    }
    try {
      return task.call();
    } catch (Exception | Error e) {
      // Their state is incomplete.
      reportFatalError(e);
      throw e;
    } finally {
      children.forEach(child -> child.suspendingThread = null);
      resumption.release(children.size());
    }
  }

  /** Creates another loop with the same fatal-error handler. */
  public NettyEventLoop startSibling(String name) {
    return start(name, onFatalError);
  }

  /** Returns the Netty loop, for channels that share this thread: see {@link NettyChannels}. */
  public IoEventLoop getNettyLoop() {
    return loop;
  }

  /**
   * Runs {@code task} now, on the loop, and treats an exception as fatal. Channel handlers use it
   * to call into the node's state, since Netty would merely pass the exception down the pipeline.
   */
  public void runGuarded(Runnable task) {
    if (failed.get()) {
      return;
    }
    try {
      task.run();
    } catch (Throwable e) {
      reportFatalError(e);
    }
  }

  /** Stops running tasks and calls the fatal-error handler, once. Called on the loop. */
  public void reportFatalError(Throwable error) {
    if (failed.compareAndSet(false, true)) {
      onFatalError.accept(error);
    }
  }

  /** Queues a task; after {@link #close} it is dropped. */
  @Override
  public void execute(Runnable task) {
    loop.executeUnlessClosed(() -> runGuarded(task));
  }

  /**
   * Runs {@code task} on the calling thread: now, or after the other loops have had their turn if
   * the caller shares this loop's thread with them. One WAL write then serves them all.
   */
  public void executeAfterGuests(Runnable task) {
    loop.executeAfterGuests(() -> runGuarded(task));
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Timer scheduleNanos(long delayNanos, Runnable task) {
    Future<?> future = loop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void executeAfterBatch(PublicationStage stage, Runnable task) {
    afterBatchTasks.add(stage, task);
    if (!isAfterBatchPassScheduled && !loop.isShutdown()) {
      isAfterBatchPassScheduled = true;
      loop.executeAfterEventLoopIteration(afterBatchPass);
    }
  }

  private void runAfterBatchTasks() {
    for (Runnable task = afterBatchTasks.poll(); task != null; task = afterBatchTasks.poll()) {
      runGuarded(task);
    }
    isAfterBatchPassScheduled = false;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public boolean inEventLoop() {
    return loop.inEventLoop();
  }

  @Override
  public void assertInEventLoop() {
    assert inEventLoop() || Thread.currentThread().equals(suspendingThread)
        : "called outside the loop that owns this state";
  }

  /**
   * Closes the loop's channels and ends its thread. It waits for that, unless the loop may need the
   * calling thread.
   */
  @Override
  public void close() {
    childLoops.forEach(NettyEventLoop::close);
    Future<?> termination = loop.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (!loop.isOnOwnThread() && !rootLoop.isOnOwnThread()) {
      termination.awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }
}
