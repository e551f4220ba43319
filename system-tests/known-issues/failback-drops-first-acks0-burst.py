"""A Java producer with acks=0 must lose nothing in a healthy cluster, long after a planned restart.

Behind HAProxy without pinned ports, the producers look up a topic while broker 1 restarts, which opens connections to its
backup. They write only after the restart has ended. With --control they skip that lookup.
"""

import os
import re
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Producer

from lib.acceptance import Cluster, find_java, require, wait_until
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "events"
PRODUCER_COUNT = 24
RECORD_COUNT = 200
CLASS_PATH = ".build/clients/streams/*" if "--java4" in sys.argv else ".build/clients/java-3.9/*"
CLIENT_SOURCE = """
import java.io.*;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/** An input line is a topic to look up, or a partition to write to. Prints the error count. */
public class SendBurst {
  public static void main(String[] arguments) throws Exception {
    var producers = IntStream.range(0, Integer.parseInt(arguments[2]))
        .mapToObj(index -> new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", arguments[0], "acks", "0", "enable.metrics.push", false),
            new StringSerializer(), new StringSerializer()))
        .toList();
    System.out.println("started");
    var input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      var errorCount = new AtomicInteger();
      for (var producer : producers) {
        if (!Character.isDigit(line.charAt(0))) {
          producer.partitionsFor(line);
          continue;
        }
        for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
          producer.send(
              new ProducerRecord<>(arguments[1], Integer.parseInt(line), "" + producers.indexOf(producer), "x".repeat(1000)),
              (_, error) -> errorCount.addAndGet(error == null ? 0 : 1));
        }
        producer.flush();
      }
      System.out.println(errorCount);
    }
    System.exit(0);
  }
}
"""


def list_gateway_ids(bootstrap: str) -> list[int]:
    topic = Producer({"bootstrap.servers": bootstrap}).list_topics(TOPIC, 30).topics[TOPIC]
    return [partition.leader for _, partition in sorted(topic.partitions.items())]


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("local", "down")
    config = cluster.directory / "cluster" / "cluster.yaml"
    config.write_text(re.sub(r"(?m)^ +pinned_client_port:.*\n", "", config.read_text()))
    cluster.run_command("local", "up")
    for topic in (TOPIC, "other"):
        cluster.run_command("topic", "create", topic, "--partitions", 2)
    cluster.wait_until_in_sync(90)
    region = cluster.get_region("a")
    bootstrap, pid = region["bootstrap"], region["brokers"][0]["pid"]
    wait_until(lambda: set(list_gateway_ids(bootstrap)) == {1, 2}, 60, "both brokers are gateways")
    gateway_ids = list_gateway_ids(bootstrap)
    source = cluster.directory / "SendBurst.java"
    source.write_text(CLIENT_SOURCE)
    arguments = [region["brokers"][1]["address"], TOPIC, str(PRODUCER_COUNT), str(RECORD_COUNT)]
    with (
        subprocess.Popen(
            [find_java(), "-cp", CLASS_PATH, source, *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            bufsize=0,
        ) as producers,
        ThreadPoolExecutor() as executor,
    ):

        def run_step(line: object) -> None:
            assert producers.stdin and producers.stdout
            producers.stdin.write(f"{line}\n".encode())
            require(producers.stdout.readline() == b"0\n", f"step {line} failed")
            print(time.strftime("%T"), "completed step", line, flush=True)

        assert producers.stdout
        require(producers.stdout.readline() == b"started\n", "the producers exited")
        time.sleep(2)
        restart = executor.submit(cluster.run_command, "broker", "restart", 1)
        wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 120, "broker 1 exits")
        time.sleep(0.5)
        if not IS_CONTROL:
            run_step("other")
        restart.result()
        wait_until(lambda: list_gateway_ids(bootstrap) == gateway_ids, 90, "broker 1 is a gateway")
        time.sleep(5)
        run_step(TOPIC)
        run_step(gateway_ids.index(1))
        time.sleep(5)
    counts = Counter(cluster.consume_lines("a", TOPIC, "%k"))
    print("stored per producer:", [counts[str(index)] for index in range(PRODUCER_COUNT)])
    lost_count = PRODUCER_COUNT * RECORD_COUNT - counts.total()
    return f"{lost_count} of {PRODUCER_COUNT * RECORD_COUNT} records lost" if lost_count else None


run_scenario(find_violation, "--load-balancer", "--set", "controller.offsets_partition_count=3")
