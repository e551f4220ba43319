"""Progress messages."""

import time


def print_progress(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, flush=True)
