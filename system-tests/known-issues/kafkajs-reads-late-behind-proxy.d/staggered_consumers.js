// Arguments: bootstrap addresses, topic, consumer count. Each value is its record's time in seconds,
// and each output line the age of one record. The consumers start evenly over KafkaJS's
// maxWaitTimeInMs, because their wait depends on the phase of that sleep.
const { setTimeout: sleep } = require("node:timers/promises");
const { Kafka, logLevel } = require("kafkajs");

const MAX_WAIT_TIME_MS = 5_000;
const [servers, topic, consumerCount] = process.argv.slice(2);

async function runConsumer(index) {
  await sleep((index * MAX_WAIT_TIME_MS) / consumerCount);
  const name = `reader-${index}`;
  const kafka = new Kafka({ brokers: servers.split(","), clientId: name, logLevel: logLevel.NOTHING });
  const consumer = kafka.consumer({ groupId: name });
  await consumer.subscribe({ topics: [topic] });
  await consumer.run({
    eachMessage: async ({ message }) => console.log(index, Date.now() / 1000 - Number(message.value)),
  });
}

for (let index = 0; index < consumerCount; index++) {
  runConsumer(index);
}
