package io.stretchlog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.stretchlog.transport.LoopMailbox;
import io.stretchlog.transport.PublicationStage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Child loops on their parent's thread, and their moves, on real threads and sockets. */
@EnabledOnOs(OS.LINUX)
class SharedThreadTest {
  private static final long INTERVAL_NANOS = 100_000;

  /** A loop without timers wakes up once a second, which would hide a single lost wake-up. */
  private static final int WAKE_UP_COUNT = 200;

  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private volatile BooleanSupplier shouldShare = () -> true;
  private final NettyEventLoop parent =
      new NettyEventLoop(
          new PacedLoop("parent", INTERVAL_NANOS, false, (_, _, _) -> shouldShare.getAsBoolean()),
          fatalErrors::add);
  private final NettyEventLoop first = parent.startChildLoop("first", INTERVAL_NANOS);
  private final NettyEventLoop second = parent.startChildLoop("second", INTERVAL_NANOS);

  @AfterEach
  void closeLoops() {
    parent.close();
    assertThat(fatalErrors).isEmpty();
    assertThat(List.of(parent, first, second)).allMatch(loop -> loop.getNettyLoop().isTerminated());
  }

  @Test
  void childrenMoveToTheParentsThreadAndBack() {
    waitForThread(first, "parent");
    waitForThread(second, "parent");
    shouldShare = () -> false;
    waitForThread(first, "first");
    waitForThread(second, "second");
  }

  @Test
  void onlyTheRunningLoopOwnsTheSharedThread() {
    waitForThread(first, "parent");
    waitForThread(second, "parent");
    Supplier<List<Boolean>> ownership =
        () -> List.of(parent.inEventLoop(), first.inEventLoop(), second.inEventLoop());
    assertThat(callOnLoop(parent, ownership)).containsExactly(true, false, false);
    assertThat(callOnLoop(first, ownership)).containsExactly(false, true, false);
  }

  @Test
  void guestsTasksTimersAndSocketsWakeTheIdleThread() throws Exception {
    waitForThread(first, "parent");
    try (Socket socket = connectToEchoServer(first)) {
      long startNanos = System.nanoTime();
      for (int index = 0; index < WAKE_UP_COUNT; index++) {
        Thread.sleep(1);
        CompletableFuture<Boolean> timer = new CompletableFuture<>();
        first.execute(() -> first.scheduleMillis(1, () -> timer.complete(true)));
        timer.get(60, TimeUnit.SECONDS);
        Thread.sleep(1);
        assertEcho(socket, new byte[] {(byte) index});
      }
      assertThat(System.nanoTime() - startNanos)
          .isLessThan(TimeUnit.SECONDS.toNanos(WAKE_UP_COUNT / 2));
    }
  }

  @Test
  void deferredTaskFollowsTheBatchesOfAllGuests() {
    waitForThread(first, "parent");
    waitForThread(second, "parent");
    List<String> events = new CopyOnWriteArrayList<>();
    parent.execute(() -> {
      parent.executeAfterGuests(() -> events.add("write"));
      first.execute(() -> first.executeAfterBatch(() -> events.add("record")));
      second.execute(() -> second.executeAfterBatch(() -> events.add("record")));
    });
    LoopbackNode.waitUntil(() -> events.size() == 3);
    assertThat(events).containsExactly("record", "record", "write");
  }

  @Test
  void parentClosesItselfAndItsGuestsFromItsOwnThread() {
    waitForThread(first, "parent");
    parent.execute(parent::close);
    LoopbackNode.waitUntil(() -> first.getNettyLoop().isTerminated());
  }

  @Test
  void frequentMovesKeepOneOwnerAndTheOrderOfMessagesAndBytes() throws Exception {
    Random decisions = new Random(1);
    shouldShare = decisions::nextBoolean;
    List<Sender> senders =
        List.of(new Sender(parent, first), new Sender(first, second), new Sender(second, first));
    senders.forEach(sender -> sender.loop.execute(sender::sendMessages));
    Random bytes = new Random(2);
    try (Socket socket = connectToEchoServer(first)) {
      while (fatalErrors.isEmpty()
          && senders.stream().anyMatch(sender -> sender.moveCount.get() < 500)) {
        byte[] request = new byte[1 + bytes.nextInt(20_000)];
        bytes.nextBytes(request);
        assertEcho(socket, request);
      }
    }
    for (Sender sender : senders) {
      long sentCount = callOnLoop(sender.loop, sender::stop);
      LoopbackNode.waitUntil(
          () -> callOnLoop(sender.receiver, () -> sender.receivedCount) == sentCount);
    }
  }

  /** Sends numbered messages from timers. Each counter is a plain field of one loop. */
  private static final class Sender {
    final NettyEventLoop loop;
    final NettyEventLoop receiver;
    final AtomicInteger moveCount = new AtomicInteger();
    private final LoopMailbox<Long> mailbox;
    private Thread lastThread = Thread.currentThread();
    private long sentCount;
    private boolean isStopped;
    long receivedCount;

    Sender(NettyEventLoop loop, NettyEventLoop receiver) {
      this.loop = loop;
      this.receiver = receiver;
      mailbox = new LoopMailbox<>(loop, receiver, PublicationStage.CORE_LOOP, this::receiveMessage);
    }

    void sendMessages() {
      if (!isStopped) {
        for (int index = 0; index < 10; index++) {
          mailbox.send(sentCount++);
        }
        loop.scheduleNanos(10_000, this::sendMessages);
      }
    }

    long stop() {
      isStopped = true;
      return sentCount;
    }

    private void receiveMessage(long number) {
      assertThat(receiver.inEventLoop()).isTrue();
      assertThat(number).isEqualTo(receivedCount++);
      if (!lastThread.equals(Thread.currentThread())) {
        lastThread = Thread.currentThread();
        moveCount.incrementAndGet();
      }
    }
  }

  private static Socket connectToEchoServer(NettyEventLoop loop) throws IOException {
    InetSocketAddress address =
        (InetSocketAddress)
            new ServerBootstrap()
                .group(loop.getNettyLoop())
                .channel(NettyChannels.getServerChannelClass())
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(
                    new ChannelInboundHandlerAdapter() {
                      @Override
                      public void channelRead(ChannelHandlerContext context, Object bytes) {
                        loop.executeAfterBatch(() -> context.writeAndFlush(bytes));
                      }
                    })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel()
                .localAddress();
    Socket socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    return socket;
  }

  private static void assertEcho(Socket socket, byte[] request) throws IOException {
    socket.getOutputStream().write(request);
    assertThat(socket.getInputStream().readNBytes(request.length)).isEqualTo(request);
  }

  private void waitForThread(NettyEventLoop loop, String namePrefix) {
    LoopbackNode.waitUntil(() -> {
      // The policy is asked after an iteration of the parent.
      parent.execute(() -> {});
      return callOnLoop(loop, () -> Thread.currentThread().getName()).startsWith(namePrefix);
    });
  }

  private static <T> T callOnLoop(NettyEventLoop loop, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).orTimeout(60, TimeUnit.SECONDS).join();
  }
}
