"""Like unmarked-failback-reorders-java, with a client that does not name the broker that it
addresses.
"""

from lib.scenario import run_scenario
from lib.unpinned_failback import find_reordering

# For its metrics, it would connect to the gateway, and refresh its metadata when that exits.
JVM_OPTIONS = ["-cp", ".build/clients/java-3.9/*", "-Denable.metrics.push=false"]

run_scenario(
    lambda cluster: find_reordering(cluster, JVM_OPTIONS, has_marks=False), "--load-balancer"
)
