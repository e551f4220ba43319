// The KafkaJS driver; ClientDriver in the tests defines the commands.
const { once } = require("node:events");
const readline = require("node:readline");
const { Kafka } = require("kafkajs");

const [command, servers, topic, offset] = process.argv.slice(2);
const kafka = new Kafka({
  brokers: servers.split(","),
  // The default logger writes to standard output, which carries the values.
  logCreator: () => (entry) => console.error(JSON.stringify(entry.log)),
});

async function produceLines() {
  const producer = kafka.producer();
  await producer.connect();
  const results = [];
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split(":");
    results.push(producer.send({ topic, messages: [{ key, value }] }));
  }
  await Promise.all(results);
  await producer.disconnect();
}

async function startConsumer(groupId, eachMessage) {
  const consumer = kafka.consumer({ groupId });
  await consumer.connect();
  await consumer.subscribe({ topics: [topic] });
  await consumer.run({ eachMessage });
  return consumer;
}

async function consumeValues() {
  const consumer = await startConsumer(topic, async ({ message }) => console.log(`${message.value}`));
  await once(process.stdin.resume(), "end");
  await consumer.disconnect();
}

async function printValueAt() {
  const consumer = await startConsumer(`${topic}-seek`, async ({ message }) => {
    console.log(`${message.value}`);
    process.exit(0);
  });
  consumer.seek({ topic, partition: 0, offset });
}

async function runTransactions() {
  const transactionalId = process.argv.at(-1);
  const producer = kafka.producer({ transactionalId });
  await producer.connect();
  for await (const key of readline.createInterface({ input: process.stdin })) {
    const aborted = await producer.transaction();
    await aborted.send({ topic, messages: [{ key, value: "aborted" }] });
    await aborted.abort();
    const committed = await producer.transaction();
    await committed.send({ topic, messages: [{ key, value: key }] });
    await committed.commit();
    console.log(key);
  }
  await producer.disconnect();
}

const commands = {
  produce: produceLines,
  consume: consumeValues,
  seek: printValueAt,
  transact: runTransactions,
};
commands[command]();
