"""A client that knows one broker must get every group, also beside a client with the same id.

The other client asks the first broker at the same time. --control omits that client. Apache Kafka
omits groups even then.
"""

from lib.acceptance import Cluster
from lib.group_listing import GROUP_COUNT, count_groups, create_groups
from lib.scenario import IS_CONTROL, run_scenario


def find_violation(cluster: Cluster) -> str | None:
    first_address, second_address = create_groups(cluster)
    if not IS_CONTROL:
        count_groups(first_address)
    group_count = count_groups(second_address)
    return (
        None if group_count == GROUP_COUNT else f"{group_count} of {GROUP_COUNT} groups were listed"
    )


run_scenario(find_violation)
