"""A KafkaJS transaction that follows an abort must store each record once, without any fault.

Each producer sends records without keys to three partitions. It aborts a small transaction, and
then commits three. With --control it commits the first one too. Apache Kafka (--kafka) fails
it: KafkaJS partitions a send again after one broker's part has got a retriable error.
"""

import json
import subprocess
import time

from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "orders"
PRODUCER_SOURCE = """
const {Kafka, logLevel} = require("kafkajs");
const [server, topic, isControl] = process.argv.slice(1);
async function runProducer(firstCount, count) {
  const transactionalId = `${firstCount}-${count}`;
  const kafka = new Kafka({brokers: server.split(","), logLevel: logLevel.NOTHING});
  const producer = kafka.producer({transactionalId, idempotent: true, maxInFlightRequests: 1});
  await producer.connect();
  for (let round = 0; round < 4; round++) {
    const name = `${transactionalId}:${round}`;
    const isCommit = round > 0 || isControl === "True";
    const values = Array.from({length: round ? count : firstCount}, (_, i) => `${name}:${i}`);
    const transaction = await producer.transaction();
    try {
      await transaction.send({topic, messages: values.map(value => ({value}))});
      await (isCommit ? transaction.commit() : transaction.abort());
      console.log(JSON.stringify({committed: isCommit ? values : []}));
    } catch (error) {
      console.log(JSON.stringify({committed: [], error: `${name}: ${error.message}`}));
      await transaction.abort();
    }
  }
}
const runs = [1, 2].flatMap(first => [2, 3, 4, 5, 7, 8].map(count => runProducer(first, count)));
Promise.all(runs).then(() => process.exit(0));
"""


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 3)
    arguments = [cluster.get_region("a")["bootstrap"], TOPIC, str(IS_CONTROL)]
    output = subprocess.check_output(
        ["tools/bin/node", "--no-warnings", "-e", PRODUCER_SOURCE, *arguments],
        cwd=".build/clients",
        text=True,
        timeout=200,
    )
    results = [json.loads(line) for line in output.splitlines()]
    expected = sorted(value for result in results for value in result["committed"])
    errors = sorted(result["error"] for result in results if "error" in result)
    print(*errors, sep="\n")
    time.sleep(2)
    values = sorted(cluster.consume_lines("b", TOPIC))
    if values == expected and not errors:
        return None
    duplicates = sorted({value for value in values if values.count(value) > 1})
    return (
        f"{len(errors)} of {len(results)} transactions failed; duplicated: {duplicates}; "
        f"lost: {sorted(set(expected) - set(values))}"
    )


run_scenario(find_violation, "--brokers-per-region", 2)
