"""Acknowledged records must survive a rollback of supervised nodes' volumes during an outage.

--control restores the files by copying them, which the nodes detect without their supervisor.
"""

from lib.scenario import IS_CONTROL, run_scenario
from lib.volume_rollback import find_violation

run_scenario(
    lambda cluster: find_violation(cluster, keeps_inodes=not IS_CONTROL, includes_supervisor=False),
    "--brokers-per-region",
    1,
)
