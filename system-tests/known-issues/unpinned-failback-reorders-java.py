"""Behind HAProxy without pinned ports, a planned restart must not reorder a Java producer without
idempotence that sends one record every 10 ms.
"""

from lib.scenario import run_scenario
from lib.unpinned_failback import find_reordering

JVM_OPTIONS = ["-cp", ".build/clients/streams/*"]

run_scenario(
    lambda cluster: find_reordering(cluster, JVM_OPTIONS, has_marks=True), "--load-balancer"
)
