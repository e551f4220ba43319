"""Merges the load generator's HdrHistograms, with the Java library that wrote them."""

import subprocess
from collections.abc import Iterable

from java_tools import build_java_command


class HistogramMerger:
    """Runs MergeHistograms.java, which exits with this process."""

    def __init__(self) -> None:
        self._process = subprocess.Popen(
            build_java_command("MergeHistograms.java"),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def compute_percentile(self, percentile: float, encoded_histograms: Iterable[str]) -> int:
        assert self._process.stdin and self._process.stdout
        print(percentile, *encoded_histograms, file=self._process.stdin, flush=True)
        return int(self._process.stdout.readline())
