package io.stretchlog.bench.client;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** The functions of the system's 64-bit librdkafka that the load generator calls. */
final class Librdkafka {
  static final int PRODUCER_TYPE = 0;
  static final int CONSUMER_TYPE = 1;

  private static final long ERROR_TEXT_BYTES = 512;
  private static final SymbolLookup LIBRARY =
      SymbolLookup.libraryLookup("librdkafka.so.1", Arena.global());

  static final Function DESTROY = link("destroy", null, ADDRESS);
  static final Function TOPIC_NEW = link("topic_new", ADDRESS, ADDRESS, ADDRESS, ADDRESS);
  static final Function TOPIC_DESTROY = link("topic_destroy", null, ADDRESS);
  static final Function PRODUCE =
      link(
          "produce", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG,
          JAVA_LONG);
  static final Function LAST_ERROR = link("last_error", JAVA_INT);
  static final Function QUEUE_GET_MAIN = link("queue_get_main", ADDRESS, ADDRESS);
  static final Function QUEUE_POLL = link("queue_poll", ADDRESS, ADDRESS, JAVA_INT);
  static final Function QUEUE_DESTROY = link("queue_destroy", null, ADDRESS);
  static final Function EVENT_MESSAGE_NEXT = link("event_message_next", ADDRESS, ADDRESS);
  static final Function EVENT_DESTROY = link("event_destroy", null, ADDRESS);
  static final Function POLL_SET_CONSUMER = link("poll_set_consumer", JAVA_INT, ADDRESS);
  static final Function SUBSCRIBE = link("subscribe", JAVA_INT, ADDRESS, ADDRESS);
  static final Function CONSUMER_POLL = link("consumer_poll", ADDRESS, ADDRESS, JAVA_INT);
  static final Function MESSAGE_DESTROY = link("message_destroy", null, ADDRESS);
  static final Function COMMIT = link("commit", JAVA_INT, ADDRESS, ADDRESS, JAVA_INT);
  static final Function COMMITTED = link("committed", JAVA_INT, ADDRESS, ADDRESS, JAVA_INT);
  static final Function ASSIGNMENT = link("assignment", JAVA_INT, ADDRESS, ADDRESS);
  static final Function LIST_NEW = link("topic_partition_list_new", ADDRESS, JAVA_INT);
  static final Function LIST_ADD =
      link("topic_partition_list_add", ADDRESS, ADDRESS, ADDRESS, JAVA_INT);
  static final Function LIST_DESTROY = link("topic_partition_list_destroy", null, ADDRESS);

  private static final Function CONF_NEW = link("conf_new", ADDRESS);
  private static final Function CONF_SET =
      link("conf_set", JAVA_INT, ADDRESS, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG);
  private static final Function CONF_DESTROY = link("conf_destroy", null, ADDRESS);
  private static final Function NEW = link("new", ADDRESS, JAVA_INT, ADDRESS, ADDRESS, JAVA_LONG);
  private static final Function ERROR_TO_TEXT = link("err2str", ADDRESS, JAVA_INT);

  record Function(MethodHandle handle) {
    Object call(Object... arguments) {
      try {
        return handle.invokeWithArguments(arguments);
      } catch (Throwable e) {
        throw new IllegalStateException("could not call " + handle + " of librdkafka", e);
      }
    }

    /** Returns the resulting pointer without bounds; its address is 0 for a null pointer. */
    MemorySegment callForPointer(Object... arguments) {
      return ((MemorySegment) call(arguments)).reinterpret(Long.MAX_VALUE);
    }

    /** Throws unless the resulting error code is 0. */
    void callChecked(Object... arguments) {
      int errorCode = (int) call(arguments);
      if (errorCode != 0) {
        throw createException(errorCode);
      }
    }
  }

  private Librdkafka() {}

  static MemorySegment createClient(int type, Map<String, ?> settings) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment configuration = CONF_NEW.callForPointer();
      MemorySegment error = arena.allocate(ERROR_TEXT_BYTES);
      boolean isValid =
          settings.entrySet().stream()
              .allMatch(setting -> {
                MemorySegment name = arena.allocateFrom(setting.getKey());
                MemorySegment value = arena.allocateFrom(setting.getValue().toString());
                return (int) CONF_SET.call(configuration, name, value, error, ERROR_TEXT_BYTES)
                    == 0;
              });
      MemorySegment client =
          isValid
              ? NEW.callForPointer(type, configuration, error, ERROR_TEXT_BYTES)
              : MemorySegment.NULL;
      if (client.address() == 0) {
        CONF_DESTROY.call(configuration);
        throw new IllegalArgumentException(
            "librdkafka refused its settings: " + error.getString(0));
      }
      return client;
    }
  }

  static KafkaException createException(int errorCode) {
    return new KafkaException(ERROR_TO_TEXT.callForPointer(errorCode).getString(0));
  }

  private static Function link(
      String name, @Nullable MemoryLayout result, MemoryLayout... parameters) {
    FunctionDescriptor descriptor =
        result == null
            ? FunctionDescriptor.ofVoid(parameters)
            : FunctionDescriptor.of(result, parameters);
    return new Function(
        Linker.nativeLinker().downcallHandle(LIBRARY.findOrThrow("rd_kafka_" + name), descriptor));
  }
}
