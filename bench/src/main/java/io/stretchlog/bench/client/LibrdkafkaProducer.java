package io.stretchlog.bench.client;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;

/** A librdkafka producer. Its own thread reports deliveries, and destroys it in the end. */
public final class LibrdkafkaProducer implements LoadProducer {
  private static final int DELIVERY_REPORT_EVENT = 1;
  private static final int UNASSIGNED_PARTITION = -1;
  private static final int COPY_PAYLOAD_FLAG = 2;
  private static final int QUEUE_FULL_ERROR = -184;
  private static final int POLL_TIMEOUT_MILLIS = 100;
  private static final long RETRY_INTERVAL_NANOS = 5_000_000;

  private record Send(String topic, Callback callback) {}

  private final MemorySegment client;
  private final Map<Long, Send> sendsById = new ConcurrentHashMap<>();

  // Guarded by this, like every call that must precede the destruction of client.
  private final Map<String, MemorySegment> topics = new HashMap<>();
  private long nextSendId;
  private volatile boolean isClosed;

  public LibrdkafkaProducer(Map<String, ?> settings) {
    Map<String, Object> configuration = new HashMap<>(settings);
    configuration.put("enabled_events", DELIVERY_REPORT_EVENT);
    client = Librdkafka.createClient(Librdkafka.PRODUCER_TYPE, configuration);
    Thread.ofPlatform().daemon().name("delivery-reports").start(this::reportDeliveries);
  }

  @Override
  public synchronized void prepareTopic(String topic) {
    checkOpen();
    try (Arena arena = Arena.ofConfined()) {
      topics.put(
          topic,
          Librdkafka.TOPIC_NEW.callForPointer(
              client, arena.allocateFrom(topic), MemorySegment.NULL));
    }
  }

  @Override
  public void sendRecord(ProducerRecord<byte[], byte[]> record, Callback callback) {
    while (!tryEnqueue(record, callback)) {
      LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
    }
  }

  @Override
  public void close(Duration timeout) {
    long startNanos = System.nanoTime();
    while (!isClosed
        && !sendsById.isEmpty()
        && System.nanoTime() - startNanos < timeout.toNanos()) {
      LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
    }
    synchronized (this) {
      isClosed = true;
    }
  }

  /** Returns false if the library's queue is full. */
  private synchronized boolean tryEnqueue(
      ProducerRecord<byte[], byte[]> record, Callback callback) {
    checkOpen();
    long sendId = nextSendId++;
    sendsById.put(sendId, new Send(record.topic(), callback));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocateFrom(JAVA_BYTE, record.value());
      MemorySegment key =
          record.key() == null ? MemorySegment.NULL : arena.allocateFrom(JAVA_BYTE, record.key());
      Object result =
          Librdkafka.PRODUCE.call(
              Objects.requireNonNull(topics.get(record.topic())),
              UNASSIGNED_PARTITION,
              COPY_PAYLOAD_FLAG,
              value,
              value.byteSize(),
              key,
              key.byteSize(),
              sendId);
      if ((int) result == 0) {
        return true;
      }
    }
    sendsById.remove(sendId);
    int errorCode = (int) Librdkafka.LAST_ERROR.call();
    if (errorCode != QUEUE_FULL_ERROR) {
      throw Librdkafka.createException(errorCode);
    }
    return false;
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the producer is closed");
    }
  }

  private void reportDeliveries() {
    MemorySegment queue = Librdkafka.QUEUE_GET_MAIN.callForPointer(client);
    while (!isClosed) {
      MemorySegment event = Librdkafka.QUEUE_POLL.callForPointer(queue, POLL_TIMEOUT_MILLIS);
      if (event.address() != 0) {
        MemorySegment message;
        while ((message = Librdkafka.EVENT_MESSAGE_NEXT.callForPointer(event)).address() != 0) {
          reportDelivery(new LibrdkafkaMessage(message));
        }
        Librdkafka.EVENT_DESTROY.call(event);
      }
    }
    topics.values().forEach(Librdkafka.TOPIC_DESTROY::call);
    Librdkafka.QUEUE_DESTROY.call(queue);
    Librdkafka.DESTROY.call(client);
  }

  private void reportDelivery(LibrdkafkaMessage message) {
    Send send = Objects.requireNonNull(sendsById.get(message.getOpaqueValue()));
    TopicPartition partition = new TopicPartition(send.topic(), message.getPartition());
    send.callback()
        .onCompletion(
            new RecordMetadata(partition, message.getOffset(), 0, -1, -1, -1),
            message.getErrorCode() == 0
                ? null
                : Librdkafka.createException(message.getErrorCode()));
    // Only now may close return.
    sendsById.remove(message.getOpaqueValue());
  }
}
