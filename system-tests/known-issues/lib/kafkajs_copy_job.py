"""A transactional KafkaJS job that copies the topic input to the topic output."""

import json
import subprocess
from collections.abc import Iterable

from confluent_kafka import Consumer, Producer, TopicPartition

from lib.acceptance import Cluster, require

CLIENT_SOURCE = """
const fs = require("fs");
const {Kafka, logLevel} = require("kafkajs");
const [servers, name, busyPath, sendsHeartbeats] = process.argv.slice(1);
async function runInstance() {
  const kafka = new Kafka({brokers: servers.split(","), logLevel: logLevel.NOTHING});
  const producer = kafka.producer({transactionalId: name, idempotent: true, maxInFlightRequests: 1});
  const consumer = kafka.consumer({groupId: "copy", maxWaitTimeInMs: 500});
  consumer.on(consumer.events.GROUP_JOIN, ({payload}) =>
    console.log(`assigned ${JSON.stringify(payload.memberAssignment.input ?? [])}`));
  consumer.on(consumer.events.CRASH, ({payload}) => console.log(`crashed ${payload.error.message}`));
  await producer.connect();
  await consumer.subscribe({topic: "input", fromBeginning: true});
  await consumer.run({autoCommit: false, eachMessage: async ({topic, partition, message, heartbeat}) => {
    console.log(`polled ${message.value}`);
    const timer = sendsHeartbeats === "True" &&
      setInterval(() => heartbeat().catch(error => console.log(`heartbeat ${error.type}`)), 3000);
    while (fs.existsSync(busyPath)) await new Promise(resolve => setTimeout(resolve, 50));
    clearInterval(timer);
    const transaction = await producer.transaction();
    try {
      await transaction.send({topic: "output", messages: [{key: "key", value: message.value}]});
      const partitions = [{partition, offset: `${Number(message.offset) + 1}`}];
      await transaction.sendOffsets({consumerGroupId: "copy", topics: [{topic, partitions}]});
      await transaction.commit();
      console.log(`committed ${message.value}`);
    } catch (error) {
      console.log(`failed ${error.type}`);
      await transaction.abort();
      throw error;
    }
  }});
}
runInstance();
"""


class CopyJob:
    """Instances of a transactional KafkaJS job; a name's first letter is its region."""

    def __init__(
        self, cluster: Cluster, partition_count: int, sends_heartbeats: bool = False
    ) -> None:
        self.partition_count = partition_count
        self.sends_heartbeats = sends_heartbeats
        self.cluster = cluster
        self.servers = {region: cluster.get_region(region)["bootstrap"] for region in "abc"}
        self.instances: dict[str, subprocess.Popen[bytes]] = {}
        self.values: list[str] = []
        cluster.run_command("topic", "create", "input", "--partitions", partition_count)
        cluster.run_command("topic", "create", "output", "--partitions", 1)
        config = {"bootstrap.servers": self.servers["b"], "log_level": 0}
        self.producer = Producer({**config, "enable.idempotence": True})
        # The offsets of an earlier deployment; a group without offsets is not evicted.
        consumer = Consumer({**config, "group.id": "copy"})
        offsets = [TopicPartition("input", index, 0) for index in range(partition_count)]
        consumer.commit(offsets=offsets, asynchronous=False)
        consumer.close()

    def start_instance(self, name: str) -> None:
        arguments = [self.servers[name[0]], name, self.cluster.directory / f"{name}.busy"]
        command = ["tools/bin/node", "--no-warnings", "-e", CLIENT_SOURCE, *arguments]
        command.append(str(self.sends_heartbeats))
        with open(self.cluster.directory / f"{name}.out", "w") as output:
            self.instances[name] = subprocess.Popen(command, cwd=".build/clients", stdout=output)

    def list_events(self, name: str, kind: str) -> list[str]:
        lines = (self.cluster.directory / f"{name}.out").read_text().splitlines()
        return [line.split(" ", 1)[1] for line in lines if line.startswith(kind)]

    def get_partitions(self, name: str) -> list[int]:
        return json.loads(["[]", *self.list_events(name, "assigned")][-1])

    def is_balanced(self) -> bool:
        assignments = [self.get_partitions(name) for name in self.instances]
        return all(assignments) and sum(map(len, assignments)) == self.partition_count

    def produce_records(self, partitions: Iterable[int]) -> None:
        for partition in partitions:
            self.values.append(f"{partition}-{len(self.values)}")
            self.producer.produce("input", self.values[-1], partition=partition)
        require(self.producer.flush(30) == 0, "the input was not written")

    def has_copied_input(self) -> bool:
        copied = {value for name in self.instances for value in self.list_events(name, "committed")}
        return copied == set(self.values)

    def kill_instances(self) -> None:
        for instance in self.instances.values():
            instance.kill()
