"""Renders the Helm chart without a Kubernetes cluster."""

import os
import subprocess
from pathlib import Path


def render_chart(*assignments: str) -> str:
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
        input=Path("docs/examples/cluster.yaml").read_text() + "identity: {cluster_id: test}\n",
        text=True,
    )
