"""Renders the Helm chart without a Kubernetes cluster."""

import base64
import os
import re
import subprocess
from pathlib import Path

EXAMPLE_CONFIG = Path("docs/examples/cluster.yaml").read_text()


def render_chart(*assignments: str, config: str = EXAMPLE_CONFIG) -> str:
    """Returns the manifests of the example's region east. Each assignment is NAME=VALUE."""
    return subprocess.check_output(
        [
            os.path.join(os.environ.get("KUBERNETES_TOOLS", ""), "helm"),
            "template",
            "stretchlog",
            "deploy/helm/stretchlog",
            "--set",
            ",".join(["region=east", *assignments]),
            "--set-file",
            "clusterConfig=/dev/stdin",
        ],
        input=config + "identity: {cluster_id: test}\n",
        text=True,
    )


def find_webhook_token(manifests: str) -> str:
    secret = next(
        text
        for text in manifests.split("\n---")
        if "kind: Secret" in text and "webhook-token" in text
    )
    return base64.b64decode(re.findall(r"token: \"?([\w+/=]+)", secret)[0]).decode()
