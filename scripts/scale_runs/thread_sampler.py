"""A program that prints the CPU time of each thread of this machine's nodes, until it is killed.

Its arguments are the nodes' pid files. Each line is a JSON object with the interval's end and
length, a node's id and process id, and `[thread id, name, CPU seconds]` for each busy thread.
"""

import json
import os
import sys
import time
from pathlib import Path

INTERVAL_SECONDS = 2
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_threads(pid: int) -> dict[int, tuple[str, int]]:
    """Returns the name and the user and system ticks of each thread, by thread id."""
    threads = {}
    try:
        thread_ids = os.listdir(f"/proc/{pid}/task")
    except (FileNotFoundError, ProcessLookupError):
        return {}
    for thread_id in thread_ids:
        try:
            line = Path(f"/proc/{pid}/task/{thread_id}/stat").read_text(errors="replace")
        except (FileNotFoundError, ProcessLookupError):
            continue
        name, _, rest = line.partition("(")[2].rpartition(")")
        threads[int(thread_id)] = (name, sum(map(int, rest.split()[11:13])))
    return threads


def main() -> None:
    pids = {file.stem: int(file.read_text()) for file in map(Path, sys.argv[1:])}
    previous = {node_id: read_threads(pid) for node_id, pid in pids.items()}
    previous_time = time.time()
    while True:
        time.sleep(INTERVAL_SECONDS)
        now = time.time()
        for node_id, pid in pids.items():
            threads = read_threads(pid)
            increases = [
                (thread_id, name, increase / TICKS_PER_SECOND)
                for thread_id, (name, ticks) in threads.items()
                if (increase := ticks - previous[node_id].get(thread_id, ("", 0))[1]) > 0
            ]
            previous[node_id] = threads
            if threads:
                sample = {"end": now, "seconds": now - previous_time, "node": node_id, "pid": pid}
                print(json.dumps(sample | {"threads": increases}), flush=True)
        previous_time = now


if __name__ == "__main__":
    main()
