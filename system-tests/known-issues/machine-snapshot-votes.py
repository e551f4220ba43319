"""Acknowledged records must survive a rollback of a machine that has no generation id.

The supervisor's directory is rolled back with the volumes. --control leaves it alone.
"""

from lib.scenario import IS_CONTROL, run_scenario
from lib.volume_rollback import find_violation

run_scenario(
    lambda cluster: find_violation(cluster, keeps_inodes=True, includes_supervisor=not IS_CONTROL),
    "--brokers-per-region",
    1,
)
