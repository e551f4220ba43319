"""`migration verify` must find a group that would skip records.

A group reaches offset 100 in Kafka while MirrorMaker runs, and is then reset to offset 40 to process records again.
With --control it is at offset 40 from the start.
"""

import time

from lib.acceptance import Cluster, require
from lib.migration_scenario import commit_offset, fetch_offset, produce_values, start_migration
from lib.scenario import IS_CONTROL, run_scenario

TOPIC: str = "orders"
GROUP: str = "billing"


def find_violation(cluster: Cluster) -> str | None:
    with start_migration(cluster) as migration:
        migration.create_source_topic(TOPIC)
        produce_values(migration.source, TOPIC, [f"record-{index}" for index in range(100)])
        commit_offset(migration.source, GROUP, TOPIC, 40 if IS_CONTROL else 100)
        with migration.run_mirror_maker():
            require(migration.wait_until_verified(150), "the first copy did not complete")
            commit_offset(migration.source, GROUP, TOPIC, 40)
            time.sleep(20)
            is_verified = migration.wait_until_verified(10)
            source_offset = fetch_offset(migration.source, GROUP, TOPIC)
            target_offset = fetch_offset(migration.target, GROUP, TOPIC)
        print(
            f"the group is at offset {source_offset} in Kafka, and at {target_offset} in Stretchlog"
        )
        if is_verified and target_offset > source_offset:
            return f"migration verify exited with 0, and the group skips {target_offset - source_offset} records"
        return None


run_scenario(find_violation, "--brokers-per-region", "1")
