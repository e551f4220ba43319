"""The release in loadBalancer.configImage must accept the routes that the chart gives it.

It runs the init container's command with 0.3.0 (system-tests/build-previous-release), which is
named by digest, and with this release under a tag that is no release's version.
With --control both have their release's tag.
"""

import os
import re
import subprocess

from lib.helm import render_chart
from lib.scenario import run_main

PREVIOUS_RELEASE = {"STRETCHLOG_LIB": ".build/previous-release/lib"}


def find_refusal(assignment: str, environment: dict[str, str]) -> str | None:
    try:
        manifests = render_chart("loadBalancer.enabled=true", assignment)
    except subprocess.CalledProcessError:
        # Helm changes nothing then. Only a configImage of an unknown release may cause that.
        return None if "@sha256" in assignment else f"{assignment}: the chart is not rendered"
    result = subprocess.run(
        ["bin/stretchlog", "load-balancer-config", *re.findall(r"--route=\S+", manifests)],
        env={**os.environ, **environment},
        capture_output=True,
        text=True,
    )
    return f"{assignment}: {result.stderr.splitlines()[0]}" if result.returncode else None


def run_case(is_control: bool) -> tuple[bool, str]:
    previous_version = ":0.3.0" if is_control else "@sha256:" + "a" * 64
    version = ":0.3.1" if is_control else ":0.0.0-g1a2b3c4"
    refusals = [
        find_refusal("loadBalancer.configImage=stretchlog" + previous_version, PREVIOUS_RELEASE),
        find_refusal("image=stretchlog" + version, {}),
    ]
    return not any(refusals), "\n".join(filter(None, refusals)) or "no violation"


run_main(run_case)
