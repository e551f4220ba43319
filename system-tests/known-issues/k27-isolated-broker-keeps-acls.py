"""A revoked ACL must not apply in any region. Region c is isolated during the revocation; --control leaves it connected."""

import time

from lib.acceptance import Cluster, wait_until
from lib.scenario import IS_CONTROL, run_scenario
from lib.security import change_acl, enable_scram, list_topics

ACL = ("--allow-principal", "User:alice", "--operation", "Read", "--topic", "payroll")


def find_violation(cluster: Cluster) -> str | None:
    enable_scram(cluster)
    cluster.run_command("topic", "create", "payroll", "--partitions", 1)
    change_acl(cluster, "--add", *ACL)
    wait_until(lambda: "payroll" in list_topics(cluster, "c"), 60, "the ACL applies in region c")
    if not IS_CONTROL:
        cluster.run_command("local", "isolate", "c")
    change_acl(cluster, "--remove", "--force", *ACL)
    wait_until(
        lambda: "payroll" not in list_topics(cluster, "a"), 60, "the ACL is revoked in region a"
    )
    time.sleep(5)
    return (
        "region c still applies the revoked ACL" if "payroll" in list_topics(cluster, "c") else None
    )


run_scenario(find_violation, "--brokers-per-region", 1)
