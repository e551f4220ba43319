"""A supervisor whose disk fills during one restart must execute or refuse the next one.

Region a's supervisor has a disk of its own, which fills while broker 1 restarts. That restart succeeds.
Then the operator restarts broker 2. With --control the disk fills after the first restart has ended.
Runs in its own mount namespace.
"""

import contextlib
import subprocess
import time
from pathlib import Path

from lib.acceptance import Cluster, wait_until
from lib.admin_api import AdminApi
from lib.mounts import enter_mount_namespace, mount_tmpfs, set_free_bytes
from lib.scenario import IS_CONTROL, run_scenario


def fill_disk(directory: Path) -> None:
    set_free_bytes(directory, 1 << 20)
    with contextlib.suppress(OSError):
        (directory / "filler").write_bytes(bytes(4 << 20))


def find_violation(cluster: Cluster) -> str | None:
    directory = cluster.directory / "cluster/a/supervisor"
    cluster.run_command("local", "kill-region", "a")
    with mount_tmpfs(cluster, directory):
        cluster.run_command("local", "up")
        cluster.run_command("topic", "create", "events", "--partitions", 6)
        cluster.wait_until_in_sync(90)
        admin = AdminApi(cluster)

        def list_permit_states() -> list[str]:
            return [each["state"] for each in admin.send_request("c", "GET", "/permits")]

        def start_restart(node_id: int) -> subprocess.Popen:
            arguments = [
                "broker",
                "restart",
                str(node_id),
                "--timeout",
                "100s" if node_id == 1 else "50s",
            ]
            return subprocess.Popen(["bin/stretchlog", *arguments, "--dir", directory.parents[1]])

        first_restart = start_restart(1)
        if not IS_CONTROL:
            wait_until(lambda: {"STOPPING", "RECOVERING"} & set(list_permit_states()), 40, "a stop")
            fill_disk(directory)
        if first_restart.wait():
            print(cluster.run_command("status").stdout)
            print(*[path.read_text()[-2500:] for path in directory.glob("logs/supervisor*")])
            return "broker 1 was stopped, and is not back after 100 s"
        if IS_CONTROL:
            time.sleep(2)
            fill_disk(directory)
        second_restart = start_restart(2)
        grant_count = 0
        while second_restart.poll() is None:
            time.sleep(1)
            grant_count += list_permit_states() == ["GRANTED"]
        print(f"the second restart exited with {second_restart.returncode}")
        if second_restart.returncode == 0 or grant_count < 20:
            return None
        return f"broker 2 was drained and granted for {grant_count} s, but not restarted or refused"


enter_mount_namespace()
run_scenario(find_violation, "--set", "controller.offsets_partition_count=3")
