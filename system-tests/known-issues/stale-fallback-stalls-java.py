"""An idempotent Java 3.9 producer must write within 15 s while one broker of its region is full.

Behind HAProxy without pinned ports, the producers write once to broker 1 during its planned restart,
which opens connections to its backup, broker 2. Later the disk of broker 2 fills, and they write to
that broker's partition. With --control they skip the first write. --java4 uses Java 4.4.
"""

import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import Producer

from lib.acceptance import Cluster, find_java, require, wait_until
from lib.mounts import enter_mount_namespace, mount_tmpfs, set_free_bytes
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
PRODUCER_COUNT = 64
MAX_WAIT_MS = 15_000
CLASS_PATH = ".build/clients/streams/*" if "--java4" in sys.argv else ".build/clients/java-3.9/*"
CLIENT_SOURCE = """
import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/** For each input line, every producer sends to that partition. Prints the waits in ms. */
public class SendOnce {
  public static void main(String[] arguments) throws Exception {
    var producers = IntStream.range(0, Integer.parseInt(arguments[2]))
        .mapToObj(index -> new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", arguments[0], "enable.metrics.push", index % 2 == 0, "delivery.timeout.ms", 35_000),
            new StringSerializer(), new StringSerializer()))
        .toList();
    producers.forEach(producer -> producer.partitionsFor(arguments[1]));
    System.out.println("connected");
    var input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      long startMillis = System.currentTimeMillis();
      var results = new ArrayList<CompletableFuture<String>>();
      for (var producer : producers) {
        var result = new CompletableFuture<String>();
        results.add(result);
        producer.send(new ProducerRecord<>(arguments[1], Integer.parseInt(line), null, "value"), (_, error) ->
            result.complete(System.currentTimeMillis() - startMillis + (error == null ? "" : ":" + error.getClass().getSimpleName())));
      }
      System.out.println(String.join(" ", results.stream().map(CompletableFuture::join).toList()));
    }
    System.exit(0);
  }
}
"""


def list_gateway_ids(bootstrap: str) -> list[int]:
    topic = Producer({"bootstrap.servers": bootstrap}).list_topics(TOPIC, 30).topics[TOPIC]
    return [partition.leader for _, partition in sorted(topic.partitions.items())]


def measure_waits(cluster: Cluster, data_directory: Path) -> list[str]:
    cluster.run_command("topic", "create", TOPIC, "--partitions", 2)
    cluster.wait_until_in_sync(90)
    region = cluster.get_region("a")
    bootstrap, pid = region["bootstrap"], region["brokers"][0]["pid"]
    wait_until(lambda: set(list_gateway_ids(bootstrap)) == {1, 2}, 60, "both brokers are gateways")
    gateway_ids = list_gateway_ids(bootstrap)
    # A producer that is connected to broker 1 refreshes its metadata when that exits.
    backup_address = region["brokers"][1]["address"]
    source = cluster.directory / "SendOnce.java"
    source.write_text(CLIENT_SOURCE)
    command = [find_java(), "-cp", CLASS_PATH, source, backup_address, TOPIC, str(PRODUCER_COUNT)]
    with (
        open(os.environ.get("CLIENT_LOG", os.devnull), "w") as log,
        subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, bufsize=0
        ) as producers,
        ThreadPoolExecutor() as executor,
    ):

        def send_records(broker_id: int) -> list[str]:
            assert producers.stdin and producers.stdout
            producers.stdin.write(b"%d\n" % gateway_ids.index(broker_id))
            waits = producers.stdout.readline().decode().split()
            print(f"waits in ms for the partition of broker {broker_id}:", *waits, flush=True)
            require(len(waits) == PRODUCER_COUNT, "the producers exited")
            return waits

        assert producers.stdout
        require(producers.stdout.readline() == b"connected\n", "the producers exited")
        time.sleep(2)
        restart = executor.submit(cluster.run_command, "broker", "restart", 1)
        wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 120, "broker 1 exits")
        time.sleep(0.5)
        if not IS_CONTROL:
            send_records(1)
        restart.result()
        wait_until(lambda: list_gateway_ids(bootstrap) == gateway_ids, 90, "broker 1 is a gateway")
        time.sleep(5)
        set_free_bytes(data_directory, 100 << 20)
        wait_until(lambda: list_gateway_ids(bootstrap) == [1, 1], 60, "broker 1 is the substitute")
        time.sleep(3)
        return send_records(2)


def find_violation(cluster: Cluster) -> str | None:
    data_directory = Path(cluster.get_region("a")["brokers"][1]["dataDir"])
    cluster.run_command("local", "down")
    config = cluster.directory / "cluster" / "cluster.yaml"
    config.write_text(re.sub(r"(?m)^ +pinned_client_port:.*\n", "", config.read_text()))
    with mount_tmpfs(cluster, data_directory):
        cluster.run_command("local", "up")
        waits = measure_waits(cluster, data_directory)
    count = sum(":" in wait or int(wait) > MAX_WAIT_MS for wait in waits)
    return f"{count} of {PRODUCER_COUNT} sends failed or waited over 15 s" if count else None


enter_mount_namespace()
run_scenario(find_violation, "--load-balancer")
