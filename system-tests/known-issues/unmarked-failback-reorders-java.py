"""Like unpinned-failback-reorders-java, if HAProxy closes the backups' connections itself, as with
every configuration of 0.3.0.
"""

from lib.scenario import run_scenario
from lib.unpinned_failback import find_reordering

JVM_OPTIONS = ["-cp", ".build/clients/streams/*"]

run_scenario(
    lambda cluster: find_reordering(cluster, JVM_OPTIONS, has_marks=False), "--load-balancer"
)
