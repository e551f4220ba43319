"""A scale-down that is rendered by helm template must keep the routes of brokers that still run.

The operator decommissions the third broker only after the manifests are applied.
--control keeps the count at 3.
"""

import re

from lib.acceptance import require
from lib.helm import render_chart
from lib.scenario import run_main


def list_routed_brokers(broker_count: int) -> set[str]:
    manifests = render_chart("loadBalancer.enabled=true", f"brokers.count={broker_count}")
    return set(re.findall(r"--route=[^,]+,(stretchlog-broker-\d+)", manifests))


def run_case(is_control: bool) -> tuple[bool, str]:
    running_brokers = list_routed_brokers(3)
    require(len(running_brokers) == 3, f"expected 3 routes, not {running_brokers}")
    unrouted_brokers = running_brokers - list_routed_brokers(3 if is_control else 2)
    return not unrouted_brokers, f"running brokers without a route: {sorted(unrouted_brokers)}"


run_main(run_case)
