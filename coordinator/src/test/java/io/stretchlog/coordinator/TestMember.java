package io.stretchlog.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiMessage;

/** A simulated group member with the default timing of the Java consumer. */
abstract class TestMember {
  /** The kinds of member. */
  enum Protocol {
    CLASSIC,
    CLASSIC_STATIC,
    /** JoinGroup before version 4 adds a member without first telling it its id. */
    CLASSIC_OLDEST,
    CONSUMER,
    CONSUMER_STATIC
  }

  static final int RETRY_BACKOFF_MILLIS = 100;
  static final int REBALANCE_TIMEOUT_MILLIS = 300_000;

  final GroupCluster cluster;
  final String groupId;
  final String instanceId;
  TestConnection connection;
  String memberId = "";
  int epoch;
  List<String> topics = List.of(GroupCluster.TOPIC);
  List<Integer> partitions = List.of();
  private final int brokerIndex;
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private boolean isPaused;
  private boolean isStopped;
  private boolean hasCommitted;

  TestMember(GroupCluster cluster, int brokerIndex, String groupId, String instanceId) {
    this.cluster = cluster;
    this.brokerIndex = brokerIndex;
    this.groupId = groupId;
    this.instanceId = instanceId;
    connection = cluster.connect(brokerIndex).identifyAs("apache-kafka-java");
  }

  static TestMember start(
      GroupCluster cluster, Protocol protocol, int brokerIndex, String groupId) {
    String name = "member-" + cluster.scheduler.getRandom().nextInt(1 << 30);
    TestMember member =
        switch (protocol) {
          case CLASSIC -> new ClassicTestMember(cluster, brokerIndex, groupId, null, 9);
          case CLASSIC_STATIC -> new ClassicTestMember(cluster, brokerIndex, groupId, name, 9);
          case CLASSIC_OLDEST -> new ClassicTestMember(cluster, brokerIndex, groupId, null, 0);
          case CONSUMER -> new ConsumerTestMember(cluster, brokerIndex, groupId, name, null);
          case CONSUMER_STATIC -> new ConsumerTestMember(cluster, brokerIndex, groupId, name, name);
        };
    member.schedule(0, member::join);
    return member;
  }

  /** Returns whether each member has partitions and together they have each partition once. */
  static boolean isBalanced(List<? extends TestMember> members, int partitionCount) {
    return members.stream().noneMatch(member -> member.partitions.isEmpty())
        && members.stream()
            .flatMap(member -> member.partitions.stream())
            .sorted()
            .toList()
            .equals(IntStream.range(0, partitionCount).boxed().toList());
  }

  static List<String> describeMembers(List<TestMember> members) {
    return members.stream()
        .map(member -> member.memberId + " " + member.epoch + " " + member.partitions)
        .toList();
  }

  abstract void join();

  void reconnectAs(String softwareName, String softwareVersion) {
    connection = cluster.connect(brokerIndex).identifyAs(softwareName, softwareVersion);
  }

  /** See {@link GroupCluster#committingGroupIds}. */
  void commitOnce() {
    if (!hasCommitted && !partitions.isEmpty() && cluster.committingGroupIds.contains(groupId)) {
      hasCommitted = true;
      TestConnection commitConnection = cluster.connect(brokerIndex);
      commitConnection.partitionIndex = partitions.getLast();
      commitConnection.sendCommit(this, 0);
    }
  }

  /** Stops without leaving the group. */
  void stop() {
    isStopped = true;
    connection.close();
  }

  /** Defers the member's timers and responses until {@link #resume}. */
  void pause() {
    isPaused = true;
  }

  void resume() {
    isPaused = false;
    deferredTasks.forEach(task -> schedule(0, task));
    deferredTasks.clear();
  }

  void schedule(long delayMillis, Runnable task) {
    cluster.scheduler.scheduleMillis(
        delayMillis,
        () -> {
          if (isPaused) {
            deferredTasks.add(task);
          } else if (!isStopped) {
            task.run();
          }
        });
  }

  <R extends ApiMessage> void send(ApiMessage request, int version, Consumer<R> handler) {
    connection
        .<R>send(request, version)
        .thenAccept(response -> schedule(0, () -> handler.accept(response)));
  }
}
