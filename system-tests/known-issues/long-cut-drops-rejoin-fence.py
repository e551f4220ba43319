"""An evicted member must not lower its successor's offset after a cut within its session timeout.

Region c is cut off for 130 s while its static member, of librdkafka 2.13 with a session timeout of
240 s, processes a record. With --control the cut lasts 14 s.
"""

import subprocess
from pathlib import Path

from lib import slow_batch
from lib.acceptance import Cluster
from lib.scenario import IS_CONTROL, run_scenario

SOURCE = Path("system-tests/known-issues/evicted-librdkafka-member-commits.d/copy_loop.c")
SETTINGS = '"session.timeout.ms", "240000", "group.instance.id", name, '
slow_batch.CUT_S = 14 if IS_CONTROL else 130
slow_batch.PROCESSING_AFTER_HEAL_S = 20


def find_violation(cluster: Cluster) -> str | None:
    text = SOURCE.read_text().replace('"group.id"', SETTINGS + '"group.id"')
    source, program = cluster.directory / "copy_loop.c", cluster.directory / "copy_loop"
    source.write_text(text.replace("uses_transaction = true;", ""))
    tools = Path(".build/clients/tools").resolve()
    options = [f"-I{tools}/include", f"-L{tools}/lib", f"-Wl,-rpath,{tools}/lib", "-lrdkafka"]
    subprocess.check_call(["gcc", "-o", program, source, *options])
    return slow_batch.find_stale_commit(
        cluster, lambda *arguments: [program, *arguments, "mixed"], is_transactional=False
    )


run_scenario(find_violation, "--brokers-per-region", 1)
