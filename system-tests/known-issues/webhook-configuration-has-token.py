"""The webhook's token must be only in Secrets. --control looks for another value."""

from lib.helm import find_webhook_token, render_chart
from lib.scenario import run_main


def run_case(is_control: bool) -> tuple[bool, str]:
    manifests = render_chart()
    token = find_webhook_token(manifests)
    others = [text for text in manifests.split("\n---") if "kind: Secret" not in text]
    is_exposed = any((token[::-1] if is_control else token) in text for text in others)
    return not is_exposed, f"a resource other than a Secret contains the token: {is_exposed}"


run_main(run_case)
