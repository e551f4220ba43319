"""`migration verify` must not exit with 0 while a record of Kafka is missing in Stretchlog.

A topic with default settings holds 21 records. The eleventh has 2 MB, which Kafka accepts because the producer
compresses it. With --control it has 500 KB.
"""

from lib.acceptance import Cluster, require
from lib.migration_scenario import produce_values, start_migration
from lib.scenario import IS_CONTROL, run_scenario

TOPIC: str = "orders"


def find_violation(cluster: Cluster) -> str | None:
    with start_migration(cluster) as migration:
        migration.create_source_topic(TOPIC)
        values = [f"record-{index:02}" for index in range(21)]
        values[10] += "x" * (500_000 if IS_CONTROL else 2_000_000)
        produce_values(migration.source, TOPIC, values)
        migration.run_command("check")
        with migration.run_mirror_maker():
            is_verified = migration.wait_until_verified(120)
            copied_names = {value[:9] for value in cluster.consume_lines("a", TOPIC)}
        require(bool(copied_names), "MirrorMaker has copied nothing")
        missing_names = sorted({value[:9] for value in values} - copied_names)
        print(f"Stretchlog has {len(copied_names)} of {len(values)} records")
        return (
            f"migration verify exited with 0, and Stretchlog lacks {missing_names}"
            if is_verified and missing_names
            else None
        )


run_scenario(find_violation, "--brokers-per-region", "1")
