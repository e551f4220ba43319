"""A Java producer must get the result of each send after its brokers resume without their lease.

In the isolated region a, each producer writes to both brokers and then refreshes its metadata. Both pause.
With --control nothing pauses. --java4 uses Java 4.4.
"""

import os
import signal
import subprocess
import sys
import time
from collections import Counter

from lib.acceptance import Cluster, find_java, require
from lib.scenario import IS_CONTROL, run_scenario

CLASS_PATH = ".build/clients/streams/*" if "--java4" in sys.argv else ".build/clients/java-3.9/*"
CLIENT_SOURCE = """
import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/** For each input line, prints the counts of sends without a result after 25 s, and of errors. */
public class SendBoth {
  public static void main(String[] arguments) throws Exception {
    var producers = IntStream.range(0, 24)
        .mapToObj(index -> new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", arguments[0], "metadata.max.age.ms", 2000 + 50 * index),
            new StringSerializer(), new StringSerializer()))
        .toList();
    var input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      var results = new ArrayList<Future<RecordMetadata>>();
      for (var producer : producers) {
        for (int partition = 0; partition < 2; partition++) {
          results.add(producer.send(new ProducerRecord<>("events", partition, null, line + ":" + results.size())));
        }
      }
      long deadlineMillis = System.currentTimeMillis() + 25_000;
      int timeoutCount = 0, errorCount = 0;
      for (var result : results) {
        try {
          result.get(Math.max(0, deadlineMillis - System.currentTimeMillis()), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          timeoutCount++;
        } catch (ExecutionException e) {
          errorCount++;
        }
      }
      System.out.println(timeoutCount + " " + errorCount);
    }
    System.exit(0);
  }
}
"""


def find_violation(cluster: Cluster) -> str | None:
    cluster.run_command("topic", "create", "events", "--partitions", 2)
    cluster.wait_until_in_sync(90)
    region = cluster.get_region("a")
    source = cluster.directory / "SendBoth.java"
    source.write_text(CLIENT_SOURCE)
    command = [find_java(), "-cp", CLASS_PATH, source, region["bootstrap"]]
    pids = [] if IS_CONTROL else [broker["pid"] for broker in region["brokers"]]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0
    ) as producers:
        assert producers.stdin and producers.stdout
        for round_index in range(1):
            producers.stdin.write(b"before-%d\n" % round_index)
            require(producers.stdout.readline() == b"0 0\n", "a send failed before the pause")
            cluster.run_command("local", "isolate", "a")
            time.sleep(6)
            producers.stdin.write(b"during-%d\n" % round_index)
            time.sleep(4)
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            cluster.run_command("local", "heal")
            time.sleep(2)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
            timeout_count, error_count = map(int, producers.stdout.readline().split())
            if timeout_count or error_count:
                return f"of 48 sends, {timeout_count} have no result and {error_count} failed"
            time.sleep(3)
    counts = Counter(cluster.consume_lines("b", "events"))
    is_correct = len(counts) == counts.total() == 2 * 48
    return None if is_correct else f"{counts.total()} records stored, {len(counts)} distinct"


run_scenario(find_violation, "--set", "controller.offsets_partition_count=3")
