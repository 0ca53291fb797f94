"""Summarizes the output of thread_sampler for the time of a load."""

import json
import re
import subprocess
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import TextIO

THREAD_DUMP_TIMEOUT_SECONDS = 15
MIN_LISTED_PEAK_CORES = 0.01


@dataclass
class ThreadUsage:
    name: str = ""
    cpu_seconds: float = 0
    peak_cores: float = 0
    peak_second: float = 0


def read_thread_names(pid: int) -> dict[int, str]:
    """Returns a JVM's thread names by thread id, since Linux keeps only 15 characters of each."""
    try:
        command = ["jcmd", str(pid), "Thread.print"]
        dump = subprocess.check_output(
            command, text=True, stderr=subprocess.DEVNULL, timeout=THREAD_DUMP_TIMEOUT_SECONDS
        )
    except (OSError, subprocess.SubprocessError):
        return {}
    return {int(nid, 0): name for name, nid in re.findall(r'(?m)^"(.*)" .* nid=(\w+)', dump)}


def write_thread_report(
    samples_file: Path, start: int, end: int, running_pids: list[int], output: TextIO
) -> None:
    """Writes CSV for the samples from `start` to `end`, in epoch seconds, busiest thread first."""
    usages: dict[tuple[str, int, int], ThreadUsage] = defaultdict(ThreadUsage)
    seconds_by_pid: dict[int, float] = defaultdict(float)
    with open(samples_file) as lines:
        for sample in (json.loads(line) for line in lines if line.endswith("\n")):
            if not start < sample["end"] <= end:
                continue
            seconds_by_pid[sample["pid"]] += sample["seconds"]
            total = (0, "all threads", sum(thread[2] for thread in sample["threads"]))
            for thread_id, name, cpu_seconds in [total, *sample["threads"]]:
                usage = usages[sample["node"], sample["pid"], thread_id]
                usage.name = name
                usage.cpu_seconds += cpu_seconds
                if (cores := cpu_seconds / sample["seconds"]) > usage.peak_cores:
                    usage.peak_cores, usage.peak_second = cores, sample["end"] - start
    names = {pid: read_thread_names(pid) for pid in seconds_by_pid if pid in running_pids}
    print("node,thread,mean_cores,peak_cores,peak_second", file=output)
    for key, usage in sorted(usages.items(), key=lambda item: (item[0][0], -item[1].cpu_seconds)):
        node_id, pid, thread_id = key
        if usage.peak_cores >= MIN_LISTED_PEAK_CORES:
            name = names.get(pid, {}).get(thread_id, usage.name).replace(",", " ")
            mean_cores = usage.cpu_seconds / seconds_by_pid[pid]
            figures = f"{mean_cores:.3f},{usage.peak_cores:.2f},{usage.peak_second:.0f}"
            print(node_id, name, figures, sep=",", file=output)
