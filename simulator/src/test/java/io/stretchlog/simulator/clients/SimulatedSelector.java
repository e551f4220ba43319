package io.stretchlog.simulator.clients;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stretchlog.kafka.network.ConnectionSet;
import io.stretchlog.simulator.SimulatedCluster;
import io.stretchlog.simulator.SimulatedProcess;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Send;

/** The sockets of one client. The last byte of a broker's IP address is its id. */
final class SimulatedSelector implements Selectable {
  private static final long RETRANSMIT_MILLIS = 1_000;

  private final SimulatedCluster cluster;
  private final PeerAddress localAddress;
  private final Function<Send, byte[]> encoder;
  private final Runnable wakeUpTask;
  private final Map<String, Socket> sockets = new LinkedHashMap<>();
  private final List<String> connectedIds = new ArrayList<>();
  private final List<NetworkReceive> receives = new ArrayList<>();
  private final Map<String, ChannelState> disconnections = new LinkedHashMap<>();
  private final List<Socket> stalledSockets = new ArrayList<>();

  /** {@code wakeUpTask} must cause a call to {@link #poll} in a later task. */
  SimulatedSelector(
      SimulatedCluster cluster,
      PeerAddress localAddress,
      Function<Send, byte[]> encoder,
      Runnable wakeUpTask) {
    this.cluster = cluster;
    this.localAddress = localAddress;
    this.encoder = encoder;
    this.wakeUpTask = wakeUpTask;
  }

  @Override
  public void connect(String id, InetSocketAddress address, int sendBytes, int receiveBytes) {
    sockets.put(id, new Socket(address.getAddress().getAddress()[3]));
  }

  @Override
  public void send(NetworkSend send) {
    sockets.get(send.destinationId()).sendBytes(encoder.apply(send));
  }

  /** Holds the further bytes and the close of a socket until {@link #releaseStalledSockets}. */
  void stallSocket(String id) {
    Socket socket = sockets.get(id);
    socket.stalledSends = new ArrayList<>();
    stalledSockets.add(socket);
  }

  void releaseStalledSockets() {
    for (Socket socket : stalledSockets) {
      List<Runnable> sends = socket.stalledSends;
      socket.stalledSends = null;
      sends.forEach(Runnable::run);
    }
    stalledSockets.clear();
  }

  /** Like Kafka's selector, it reports one response per socket, and a close after the last. */
  @Override
  public void poll(long timeoutMillis) {
    connectedIds.clear();
    receives.clear();
    disconnections.clear();
    sockets.forEach((id, socket) -> {
      ByteBuf input = socket.input;
      if (socket.isConnectUnreported) {
        socket.isConnectUnreported = false;
        connectedIds.add(id);
      } else if (input.isReadable(Integer.BYTES)
          && input.isReadable(Integer.BYTES + input.getInt(input.readerIndex()))) {
        byte[] frame = ByteBufUtil.getBytes(input.readSlice(input.readInt()));
        receives.add(new NetworkReceive(id, ByteBuffer.wrap(frame)));
        input.discardReadBytes();
      } else if (socket.isClosedByBroker) {
        disconnections.put(id, ChannelState.READY);
      }
    });
    sockets.keySet().removeAll(disconnections.keySet());
    if (connectedIds.size() + receives.size() + disconnections.size() > 0) {
      wakeup();
    }
  }

  @Override
  public void wakeup() {
    wakeUpTask.run();
  }

  @Override
  public void close() {
    List.copyOf(sockets.keySet()).forEach(this::close);
  }

  @Override
  public void close(String id) {
    Socket socket = sockets.remove(id);
    if (socket != null) {
      socket.close();
    }
  }

  /** Only requests without a response need this report, and no simulated client sends them. */
  @Override
  public List<NetworkSend> completedSends() {
    return List.of();
  }

  @Override
  public Collection<NetworkReceive> completedReceives() {
    return receives;
  }

  @Override
  public Map<String, ChannelState> disconnected() {
    return disconnections;
  }

  @Override
  public List<String> connected() {
    return connectedIds;
  }

  @Override
  public boolean isChannelReady(String id) {
    return sockets.containsKey(id);
  }

  @Override
  public void mute(String id) {
    muteAll();
  }

  @Override
  public void muteAll() {
    throw new UnsupportedOperationException("NetworkClient mutes no channel");
  }

  @Override
  public void unmute(String id) {}

  @Override
  public void unmuteAll() {}

  private final class Socket {
    private final int brokerId;
    private final SimulatedStream outbound;
    private final SimulatedStream inbound;
    private final ByteBuf input = Unpooled.buffer();
    private SimulatedProcess process;
    private Executor loop;
    private SimulatedChannel channel;
    private boolean isConnectUnreported;
    private boolean isClosedByBroker;
    private boolean isClosedByClient;
    private List<Runnable> stalledSends;

    Socket(int brokerId) {
      this.brokerId = brokerId;
      PeerAddress broker =
          SimulatedNetwork.getAddress(brokerId, SimulatedCluster.getRegion(brokerId));
      outbound = new SimulatedStream(cluster.network, localAddress, broker);
      inbound = new SimulatedStream(cluster.network, broker, localAddress);
      outbound.send(0, () -> runWhenPoweredOn(this::acceptConnection));
    }

    void sendBytes(byte[] bytes) {
      if (stalledSends != null) {
        stalledSends.add(() -> sendBytes(bytes));
        return;
      }
      outbound.send(
          bytes.length,
          () -> {
            if (process.node().isAlive()) {
              loop.execute(() -> channel.receiveSegment(bytes));
            } else {
              runWhenPoweredOn(this::sendClose);
            }
          });
    }

    void close() {
      isClosedByClient = true;
      if (stalledSends != null) {
        stalledSends.add(this::close);
      } else if (process != null) {
        outbound.send(0, () -> loop.execute(() -> channel.close()));
      }
    }

    /** A machine without power does not even refuse a segment, so the client retransmits it. */
    private void runWhenPoweredOn(Runnable task) {
      if (isClosedByClient) {
        return;
      }
      if (cluster.getProcess(brokerId).node().isPoweredOff()) {
        cluster.scheduler.scheduleMillis(RETRANSMIT_MILLIS, () -> runWhenPoweredOn(task));
      } else {
        task.run();
      }
    }

    /** The kernel accepts also while the process is paused. */
    private void acceptConnection() {
      SimulatedProcess target = cluster.getProcess(brokerId);
      if (!target.node().isAlive() || !target.broker().getAgent().isServing()) {
        sendClose();
        return;
      }
      process = target;
      sendToClient(0, () -> isConnectUnreported = true);
      process
          .getLoop()
          .addKillListener(() -> {
            if (!process.node().isPoweredOff()) {
              sendClose();
            }
          });
      ConnectionSet connections = process.clientServices().getKafka().getListener().assignSocket();
      loop = connections.getLoop();
      loop.execute(() -> {
        channel =
            new SimulatedChannel(
                loop,
                new InetSocketAddress(
                    InetAddress.ofLiteral(localAddress.host()), localAddress.port()),
                bytes -> sendToClient(bytes.length, () -> input.writeBytes(bytes)));
        channel.closeFuture().addListener(_ -> sendClose());
        connections.acceptChannel(channel);
      });
    }

    private void sendClose() {
      sendToClient(0, () -> isClosedByBroker = true);
    }

    private void sendToClient(int byteCount, Runnable effect) {
      inbound.send(
          byteCount,
          () -> {
            effect.run();
            wakeup();
          });
    }
  }
}
