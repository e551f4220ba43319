#!/usr/bin/env python3
"""Writes the index of each journal directory, from the entries' titles."""

from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).parent
INDEX_NAME = "README.md"
HEADERS = {
    ".": "# Design decisions\n\nEach entry has the problem, the options with their numbers, and"
    " what failed. [Bugs](bugs/README.md) have their own entries.",
    "bugs": "# Bugs\n\nEach entry has the symptom, the cause and the fix.",
}


def read_title(entry: Path) -> str:
    return entry.read_text(encoding="utf-8").partition("\n")[0].removeprefix("# ")


def write_index(directory: Path, header: str) -> None:
    entries = sorted(path for path in directory.glob("*.md") if path.name != INDEX_NAME)
    rows = "".join(f"- [{entry.stem}]({entry.name}): {read_title(entry)}\n" for entry in entries)
    text = f"{header} `journal/write_index.py` generates this page.\n\n{rows}"
    (directory / INDEX_NAME).write_text(text, encoding="utf-8")


if __name__ == "__main__":
    for directory_name, index_header in HEADERS.items():
        write_index(JOURNAL_DIRECTORY / directory_name, index_header)
