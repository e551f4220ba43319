"""An invalid clusterConfig must change neither the controller's Service nor the operator's token.

The edit misspells a setting, changes the controllers' peer ports and removes the admin token.
--control only misspells the setting.
"""

import re
import subprocess
import tempfile

from lib.acceptance import require
from lib.helm import EXAMPLE_CONFIG, render_chart
from lib.scenario import run_main

UNKNOWN_SETTING = "client_drian_ms"


def require_invalid(config: str) -> None:
    with tempfile.NamedTemporaryFile("w", suffix=".yaml") as config_file:
        config_file.write(config)
        config_file.flush()
        command = ["bin/stretchlog", "check-config", "--config", config_file.name]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    require(UNKNOWN_SETTING in result.stderr, f"check-config accepts {UNKNOWN_SETTING}: {result}")


def list_dependent_lines(config: str) -> set[str]:
    manifests = render_chart(config=config)
    return set(re.findall(r"name: peer, port: \d+|--scheduler-token-file", manifests))


def run_case(is_control: bool) -> tuple[bool, str]:
    expected_lines = list_dependent_lines(EXAMPLE_CONFIG)
    require(len(expected_lines) == 2, f"expected a port and a token, not {expected_lines}")
    config = EXAMPLE_CONFIG + f"tuning:\n  controller:\n    {UNKNOWN_SETTING}: 500\n"
    if not is_control:
        config = re.sub(r"9093(,?\s+admin_port)", r"9094\1", config)
        config = re.sub(r"admin_token_file: .*", "insecure: true", config)
    require_invalid(config)
    missing_lines = expected_lines - list_dependent_lines(config)
    return not missing_lines, f"the invalid file removed {sorted(missing_lines)} from the manifests"


run_main(run_case)
