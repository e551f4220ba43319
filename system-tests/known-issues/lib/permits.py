"""Checks whether a permit blocks another region."""

from lib.acceptance import Cluster


def find_blocked_restart(cluster: Cluster) -> str | None:
    """Restarts broker 2, and returns a violation if another region's permit prevents that."""
    restart = cluster.run_command("broker", "restart", 2, "--timeout", "60s", check=False)
    if restart.returncode == 0:
        return None
    if "holds permit" not in restart.stderr:
        raise RuntimeError(restart.stderr)
    return "60 s after its requester exited, an unused permit still blocks another region"
