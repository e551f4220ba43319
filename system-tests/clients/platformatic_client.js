// The @platformatic/kafka driver; ClientDriver in the tests defines the commands.
const { once } = require("node:events");
const readline = require("node:readline");
const { Consumer, Producer, findErrorBy, stringSerializers } = require("@platformatic/kafka");

const [command, servers, topic, offset] = process.argv.slice(2);
const options = { clientId: topic, bootstrapBrokers: servers.split(",") };

async function produceLines() {
  const producer = new Producer({ ...options, serializers: stringSerializers });
  const results = [];
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split(":");
    results.push(producer.send({ messages: [{ topic, key, value }] }));
  }
  await Promise.all(results);
  await producer.close();
}

let currentStream;
let isClosing = false;

// A stream ends when its automatic commit is refused, as after the member's eviction.
async function printValues(consumer) {
  currentStream = consumer.consume({ topics: [topic], mode: "committed" });
  const stream = await currentStream;
  stream.on("data", (message) => console.log(`${message.value}`));
  stream.once("error", (error) => {
    console.error(error);
    if (!isClosing) {
      printValues(consumer);
    }
  });
}

// A rebalance can refuse the stream's last commit.
function ignoreRejoinError(error) {
  if (!findErrorBy(error, "needsRejoin", true)) {
    throw error;
  }
  console.error(error);
}

async function consumeValues() {
  const consumer = new Consumer({ ...options, groupId: topic });
  await printValues(consumer);
  await once(process.stdin.resume(), "end");
  // A refused commit makes the client rejoin, which throws once the consumer is closing.
  isClosing = true;
  await (await currentStream).close().catch(ignoreRejoinError);
  await consumer.close(true);
}

async function printValueAt() {
  const consumer = new Consumer({ ...options, groupId: `${topic}-seek` });
  const offsets = [{ topic, partition: 0, offset: BigInt(offset) }];
  for await (const message of await consumer.consume({ topics: [topic], mode: "manual", offsets })) {
    if (message.partition === 0) {
      console.log(`${message.value}`);
      process.exit(0);
    }
  }
}

async function runTransactions() {
  const transactionalId = process.argv.at(-1);
  const producer = new Producer({ ...options, serializers: stringSerializers, idempotent: true, transactionalId });
  for await (const key of readline.createInterface({ input: process.stdin })) {
    const aborted = await producer.beginTransaction();
    await aborted.send({ messages: [{ topic, key, value: "aborted" }] });
    await aborted.abort();
    const committed = await producer.beginTransaction();
    await committed.send({ messages: [{ topic, key, value: key }] });
    await committed.commit();
    console.log(key);
  }
  await producer.close();
}

const commands = {
  produce: produceLines,
  consume: consumeValues,
  seek: printValueAt,
  transact: runTransactions,
};
commands[command]();
