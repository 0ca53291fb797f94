"""Assertions and progress output."""

import time
from typing import Callable

START_SECONDS = time.monotonic()


class CheckFailure(Exception):
    """The system did not behave as it promises."""


def check_condition(condition: object, message: str) -> None:
    if not condition:
        raise CheckFailure(message)


def wait_until(
    condition: Callable[[], object], description: str, timeout_seconds: float = 300
) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        check_condition(
            time.monotonic() < deadline, f"waited {timeout_seconds} s for {description}"
        )
        time.sleep(0.05)


def print_progress(message: str) -> None:
    print(f"[{time.monotonic() - START_SECONDS:5.0f} s] {message}", flush=True)
