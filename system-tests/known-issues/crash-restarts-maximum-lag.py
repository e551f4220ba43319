"""Behind a future timestamp, max.compaction.lag.ms must be at most half late, also after a crash.

--control omits the crash.
"""

import time

from lib.acceptance import Cluster, require
from lib.kafka_wire import Connection, encode_batch
from lib.scenario import IS_CONTROL, run_scenario

TOPIC = "accounts"
MAX_LAG_S = 40
SWEEP_MARGIN_S = 15


def find_violation(cluster: Cluster) -> str | None:
    connection = Connection(cluster.get_region("a")["bootstrap"])
    settings = {"cleanup.policy": "compact", "max.compaction.lag.ms": MAX_LAG_S * 1000}
    connection.create_topic(TOPIC, 1, settings)
    start_time = time.time()
    for batch in (
        encode_batch([b"future"], [b"other"], [int(start_time + 3000) * 1000]),
        encode_batch([b"old"], [b"key"]),
        encode_batch([b"new"], [b"key"]),
    ):
        require(connection.produce_batch(TOPIC, batch).error_code == 0, "Produce failed")
    time.sleep(MAX_LAG_S - 3)
    if not IS_CONTROL:
        cluster.run_command("local", "kill-node", 3)
    age_s = 1.5 * MAX_LAG_S + SWEEP_MARGIN_S
    time.sleep(start_time + age_s - time.time())
    regions = [name for name in "cba" if "old" in cluster.consume_lines(name, TOPIC)]
    return f"regions {regions} serve the superseded value after {age_s} s" if regions else None


run_scenario(find_violation, "--brokers-per-region", 1)
