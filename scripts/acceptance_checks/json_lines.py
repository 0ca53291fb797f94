"""Reads JSON Lines from a pipe in batches, so that threads seldom exchange the interpreter lock."""

import fcntl
import json
import os
from typing import IO, Any, Iterator

PIPE_BYTES = 1 << 20


def enlarge_pipe(pipe: IO[bytes]) -> None:
    fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, PIPE_BYTES)


def read_batches(pipe: IO[bytes]) -> Iterator[tuple[list[bytes], list[Any]]]:
    """Yields the complete lines that have arrived, without line ends, and their values."""
    enlarge_pipe(pipe)
    incomplete_line = b""
    while chunk := os.read(pipe.fileno(), PIPE_BYTES):
        *lines, incomplete_line = (incomplete_line + chunk).split(b"\n")
        yield lines, json.loads(b"[" + b",".join(lines) + b"]")
