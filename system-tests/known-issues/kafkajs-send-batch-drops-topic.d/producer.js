// Starts a sendBatch to two topics, whose connection to the gateway completes only after a line on
// standard input and an optional send to a third topic. Prints the outcome of the sendBatch.
const net = require("net");
const { once } = require("events");
const { Kafka, logLevel } = require("kafkajs");
const [bootstrap, gatewayId, hasOverlappingSend] = process.argv.slice(2);
let completeConnection;

function createSocket({ host, port, onConnect }) {
  if (`${host}:${port}` === bootstrap || completeConnection) return net.connect({ host, port }, onConnect);
  completeConnection = onConnect;
  return net.connect({ host, port }, () => console.log("connecting"));
}

// The gateway depends on the client id.
async function createClientOfGateway() {
  for (let index = 0; ; index++) {
    const config = { brokers: [bootstrap], clientId: `client-${index}`, connectionTimeout: 30000, logLevel: logLevel.NOTHING };
    const admin = new Kafka(config).admin();
    await admin.connect();
    const { topics } = await admin.fetchTopicMetadata({ topics: ["first"] });
    await admin.disconnect();
    if (topics[0].partitions[0].leader === +gatewayId) return new Kafka({ ...config, socketFactory: createSocket });
  }
}

async function produceMessages() {
  const producer = (await createClientOfGateway()).producer();
  await producer.connect();
  const messages = [{ value: "value" }];
  const topicMessages = ["first", "second"].map((topic) => ({ topic, messages }));
  const outcome = producer.sendBatch({ topicMessages }).then(() => "acknowledged", (cause) => cause.message);
  await once(process.stdin, "data");
  if (hasOverlappingSend === "true") await producer.send({ topic: "third", messages });
  completeConnection();
  console.log(await outcome);
  process.exit(0);
}
produceMessages();
