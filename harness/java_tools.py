"""Runs the harness's single-file Java programs on the JDK in JAVA_HOME, with Stretchlog's jars."""

import os

from workload import HARNESS_DIRECTORY

LIB_PATTERNS = ("lib", ".build/lib-*")


def find_java() -> str:
    return f"{os.environ['JAVA_HOME']}/bin/java" if "JAVA_HOME" in os.environ else "java"


def build_java_command(source_name: str, *arguments: str) -> list[str]:
    root = HARNESS_DIRECTORY.parent
    directories = [directory for pattern in LIB_PATTERNS for directory in root.glob(pattern)]
    if not directories:
        raise FileNotFoundError(f"{root} has none of {LIB_PATTERNS}: run bin/stretchlog once")
    source = HARNESS_DIRECTORY / source_name
    return [find_java(), "-cp", f"{directories[0]}/*", str(source), *arguments]
