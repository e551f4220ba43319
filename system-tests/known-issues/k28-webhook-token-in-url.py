"""The webhook's token must not be in a URL that a failed call prints. --control looks for another value."""

import re

from lib.acceptance import require
from lib.helm import find_webhook_token, render_chart
from lib.scenario import run_main


def run_case(is_control: bool) -> tuple[bool, str]:
    manifests = render_chart()
    token = find_webhook_token(manifests)
    webhooks = re.findall(r"failurePolicy: (\w+).*?path: (\S+)", manifests, re.DOTALL)
    # The API server reports the failure of every webhook whose policy is not Ignore.
    paths = [path for policy, path in webhooks if policy != "Ignore"]
    require(paths, "no webhook fails closed")
    is_exposed = any((token[::-1] if is_control else token) in path for path in paths)
    return not is_exposed, f"the webhook's path contains its token: {is_exposed}"


run_main(run_case)
