// Copies topic "input" to "output", with one transaction per record and no rebalance callback.
// Processing lasts while the given file exists. Arguments: bootstrap servers, instance name, file,
// and optionally "mixed" to use a transaction only for a record whose processing has lasted.
#include <librdkafka/rdkafka.h>
#include <stdbool.h>
#include <stdio.h>
#include <unistd.h>

#define TIMEOUT_MILLIS 60000

static rd_kafka_t *create_client(rd_kafka_type_t type, const char *const *settings) {
  rd_kafka_conf_t *config = rd_kafka_conf_new();
  for (; *settings; settings += 2) {
    rd_kafka_conf_set(config, settings[0], settings[1], NULL, 0);
  }
  return rd_kafka_new(type, config, NULL, 0);
}

static rd_kafka_error_t *copy_record(rd_kafka_t *consumer, rd_kafka_t *producer,
                                     rd_kafka_message_t *record) {
  rd_kafka_error_t *error = rd_kafka_begin_transaction(producer);
  if (error) {
    return error;
  }
  rd_kafka_producev(producer, RD_KAFKA_V_TOPIC("output"),
                    RD_KAFKA_V_KEY(record->payload, record->len), RD_KAFKA_V_END);
  rd_kafka_topic_partition_list_t *offsets = rd_kafka_topic_partition_list_new(1);
  rd_kafka_topic_partition_list_add(offsets, "input", record->partition)->offset =
      record->offset + 1;
  error = rd_kafka_send_offsets_to_transaction(
      producer, offsets, rd_kafka_consumer_group_metadata(consumer), TIMEOUT_MILLIS);
  rd_kafka_topic_partition_list_destroy(offsets);
  return error ? error : rd_kafka_commit_transaction(producer, TIMEOUT_MILLIS);
}

static void copy_without_transaction(rd_kafka_t *consumer, rd_kafka_t *producer,
                                     rd_kafka_message_t *record) {
  rd_kafka_producev(producer, RD_KAFKA_V_TOPIC("output"),
                    RD_KAFKA_V_KEY(record->payload, record->len), RD_KAFKA_V_END);
  rd_kafka_flush(producer, TIMEOUT_MILLIS);
  rd_kafka_commit_message(consumer, record, 0);
}

static void run_clients(const char *bootstrap, const char *name, const char *busy_path,
                        bool is_mixed) {
  rd_kafka_t *plain_producer =
      create_client(RD_KAFKA_PRODUCER, (const char *[]){"bootstrap.servers", bootstrap, NULL});
  rd_kafka_t *producer = create_client(
      RD_KAFKA_PRODUCER,
      (const char *[]){"bootstrap.servers", bootstrap, "transactional.id", name, NULL});
  rd_kafka_t *consumer = create_client(
      RD_KAFKA_CONSUMER,
      (const char *[]){"bootstrap.servers", bootstrap, "group.id", "copy", "enable.auto.commit",
                       "false", "auto.offset.reset", "earliest", NULL});
  rd_kafka_error_t *error = rd_kafka_init_transactions(producer, TIMEOUT_MILLIS);
  rd_kafka_topic_partition_list_t *topics = rd_kafka_topic_partition_list_new(1);
  rd_kafka_topic_partition_list_add(topics, "input", RD_KAFKA_PARTITION_UA);
  rd_kafka_subscribe(consumer, topics);
  while (!error) {
    rd_kafka_message_t *record = rd_kafka_consumer_poll(consumer, 200);
    if (record && !record->err) {
      puts("polled");
      bool uses_transaction = !is_mixed;
      while (access(busy_path, F_OK) == 0) {
        uses_transaction = true;
        usleep(50000);
      }
      if (uses_transaction) {
        error = copy_record(consumer, producer, record);
      } else {
        copy_without_transaction(consumer, plain_producer, record);
      }
      puts(error ? rd_kafka_error_string(error) : "committed");
    }
    if (record) {
      rd_kafka_message_destroy(record);
    }
  }
  rd_kafka_consumer_close(consumer);
  rd_kafka_destroy(consumer);
  rd_kafka_destroy(producer);
  rd_kafka_destroy(plain_producer);
}

int main(int argument_count, char **arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  while (argument_count >= 4) {
    run_clients(arguments[1], arguments[2], arguments[3], argument_count > 4);
  }
  return 2;
}
