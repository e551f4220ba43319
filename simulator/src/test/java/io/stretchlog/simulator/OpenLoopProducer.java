package io.stretchlog.simulator;

import io.stretchlog.simulator.clients.SimulatedClient;
import io.stretchlog.simulator.clients.SimulatedClient.Library;
import io.stretchlog.transport.SimulatedScheduler;
import java.util.ArrayDeque;
import java.util.List;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Offers records at a set rate whatever the cluster acknowledges, one per request, to random
 * partitions. It retries every failure.
 */
final class OpenLoopProducer {
  private static final int MAX_IN_FLIGHT_BYTES = 4 << 20;

  double offeredBytesPerSecond;

  /** It writes to the topic's first partitions; initially to all. */
  int partitionCount;

  long acknowledgedBytes;
  long failedRequestCount;

  /** From the offer of a record to its acknowledgement. */
  long longestWaitMillis;

  private final SimulatedScheduler scheduler;
  private final SimulatedClient client;
  private final String topic;
  private final byte[] value;

  /** The times at which the unsent records were offered. */
  private final ArrayDeque<Long> unsentOfferMillis = new ArrayDeque<>();

  private double dueBytes;
  private long lastOfferMillis;
  private int inFlightBytes;

  OpenLoopProducer(
      SimulatedCluster cluster, String region, int clientIndex, String topic, int valueBytes) {
    this.topic = topic;
    scheduler = cluster.scheduler;
    partitionCount = cluster.getImage().findTopic(topic).groupIds().size();
    value = new byte[valueBytes];
    scheduler.getRandom().nextBytes(value);
    Library library = Library.LIBRDKAFKA;
    client =
        new SimulatedClient(cluster, library, region, clientIndex, library.requestTimeoutMillis);
    client.start(this::sendRequests);
  }

  String getRegion() {
    return client.region;
  }

  /** Returns the bytes that were offered and are not acknowledged. */
  long getBacklogBytes() {
    return inFlightBytes + (long) unsentOfferMillis.size() * value.length;
  }

  private void sendRequests() {
    long nowMillis = scheduler.getNowMillis();
    dueBytes += offeredBytesPerSecond * (double) (nowMillis - lastOfferMillis) / 1000;
    lastOfferMillis = nowMillis;
    for (; dueBytes >= value.length; dueBytes -= value.length) {
      unsentOfferMillis.add(nowMillis);
    }
    while (!unsentOfferMillis.isEmpty() && inFlightBytes < MAX_IN_FLIGHT_BYTES) {
      int partitionIndex = scheduler.getRandom().nextInt(partitionCount);
      Node gateway = client.findLeader(new TopicPartition(topic, partitionIndex));
      if (gateway == null || !client.prepareToSend(gateway)) {
        return;
      }
      long offerMillis = unsentOfferMillis.remove();
      inFlightBytes += value.length;
      client.send(
          gateway,
          ProduceRequest.builder(createRequest(partitionIndex)),
          response -> handleResponse(offerMillis, response));
    }
  }

  private ProduceRequestData createRequest(int partitionIndex) {
    PartitionProduceData partition =
        new PartitionProduceData()
            .setIndex(partitionIndex)
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(scheduler.getWallClockMillis(), value)));
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(topic)
                .setTopicId(client.getTopicId(topic))
                .setPartitionData(List.of(partition)));
    return request;
  }

  private void handleResponse(long offerMillis, ClientResponse response) {
    inFlightBytes -= value.length;
    if (response.responseBody() instanceof ProduceResponse body
        && body.errorCounts().containsKey(Errors.NONE)) {
      acknowledgedBytes += value.length;
      longestWaitMillis = Math.max(longestWaitMillis, scheduler.getNowMillis() - offerMillis);
    } else {
      failedRequestCount++;
      unsentOfferMillis.addFirst(offerMillis);
      client.requestMetadataUpdate();
    }
  }
}
