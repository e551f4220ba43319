"""librdkafka without a rebalance callback must not commit what its successor has processed.

Region c is cut off for 8 s while its member, of librdkafka 2.13, processes a record for 20 s.
With --mixed only that record gets a transaction, so the group is evicted.
"""

import subprocess
import sys
from pathlib import Path

from lib.acceptance import Cluster
from lib.scenario import run_scenario
from lib.slow_batch import find_stale_commit


def find_violation(cluster: Cluster) -> str | None:
    source = Path(__file__).with_suffix(".d") / "copy_loop.c"
    tools = Path(".build/clients/tools").resolve()
    program = cluster.directory / "copy_loop"
    options = [f"-I{tools}/include", f"-L{tools}/lib", f"-Wl,-rpath,{tools}/lib", "-lrdkafka"]
    subprocess.check_call(["gcc", "-o", program, source, *options])
    mode = ["mixed"] if "--mixed" in sys.argv else []
    return find_stale_commit(cluster, lambda *arguments: [program, *arguments, *mode])


run_scenario(find_violation, "--brokers-per-region", 1)
