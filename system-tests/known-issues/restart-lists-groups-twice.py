"""A client that asks one broker after another must get each group once, also across a restart.

The listing that spans the restart may fail, but then its repetition must succeed. --control
restarts nothing.
"""

import struct

from lib.acceptance import Cluster
from lib.group_listing import GROUP_COUNT, count_groups, create_groups
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    first_address, second_address = create_groups(cluster)
    group_count = count_groups(first_address)
    if not IS_CONTROL:
        cluster.run_command("broker", "restart", 1)
    try:
        group_count += count_groups(second_address)
    except struct.error:  # The broker has closed the connection.
        if IS_CONTROL:
            return "the listing failed without a restart"
        group_count = count_groups(first_address) + count_groups(second_address)
    return None if group_count == GROUP_COUNT else f"{group_count} entries for {GROUP_COUNT} groups"


run_scenario(find_violation)
