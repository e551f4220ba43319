"""Runs the harness's single-file Java programs with Stretchlog's JDK and jars."""

import subprocess

from workload import HARNESS_DIRECTORY, STRETCHLOG

LIB_PATTERNS = ("lib", ".build/lib-*")


def find_java() -> str:
    java_home = subprocess.check_output([STRETCHLOG, "--print-java-home"], text=True).strip()
    return f"{java_home}/bin/java"


def build_java_command(source_name: str, *arguments: str) -> list[str]:
    root = HARNESS_DIRECTORY.parent
    directories = [directory for pattern in LIB_PATTERNS for directory in root.glob(pattern)]
    if not directories:
        raise FileNotFoundError(f"{root} has none of {LIB_PATTERNS}: run bin/stretchlog once")
    source = HARNESS_DIRECTORY / source_name
    return [find_java(), "-cp", f"{directories[0]}/*", str(source), *arguments]
