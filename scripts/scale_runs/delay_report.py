"""The probes' delays, beside the time that hosts stole from the machines on their paths."""

import csv
import gzip
import json
from collections import Counter, defaultdict
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

DELAY_LIMIT_MILLIS = 2000
LISTED_PATH_COUNT = 10


class Probe(NamedTuple):
    delay_millis: int
    acknowledged_millis: int
    path: list[str]


def read_lines(path: Path) -> list[str]:
    with gzip.open(path, "rt") as file:
        return file.read().splitlines()


def get_percentile(sorted_probes: list[Probe], percent: int) -> int:
    return sorted_probes[(len(sorted_probes) - 1) * percent // 100].delay_millis


class DelayReport:
    """`get_stolen_percent` takes a host, and a start and an end in epoch seconds."""

    def __init__(
        self,
        raw_directory: Path,
        start_at: int,
        get_stolen_percent: Callable[[str, int, int], float | None],
    ) -> None:
        self.raw_directory = raw_directory
        self.start_at = start_at
        self.get_stolen_percent = get_stolen_percent
        leaders = csv.reader(read_lines(raw_directory / "initial-leaders.csv.gz"))
        self.leaders_by_source = {f"source-{partition}": host for partition, host in leaders}
        tasks = csv.DictReader(read_lines(raw_directory / "final-tasks.csv.gz"))
        self.final_workers = {row["task"]: row["worker"] for row in tasks}
        self.departures: dict[str, list[tuple[float, str]]] = defaultdict(list)
        for recovery in json.loads("".join(read_lines(raw_directory / "recoveries.json.gz"))):
            start = datetime.fromisoformat(recovery["started_at"].replace("Z", "+00:00"))
            for task in recovery["tasks"]:
                self.departures[task].append((start.timestamp(), recovery["worker"] or ""))

    def get_host(self, task: str, probe: Probe) -> str:
        """Returns the host of `task` when `probe` was acknowledged, or the next one after a loss."""
        seconds = self.start_at + probe.acknowledged_millis / 1000
        later = [departure for departure in self.departures[task] if departure[0] > seconds]
        return (min(later)[1] if later else self.final_workers[task]).rpartition("-")[0]

    def describe_path(self, probe: Probe) -> str:
        steps = [("leader", self.leaders_by_source[probe.path[0]])]
        steps += [(task, self.get_host(task, probe)) for task in probe.path]
        start = self.start_at + probe.acknowledged_millis // 1000
        end = start + probe.delay_millis // 1000 + 2
        descriptions = []
        for name, host in steps:
            percent = self.get_stolen_percent(host, start, end)
            descriptions += [f"{name} on {host} ({'?' if percent is None else round(percent)}%)"]
        return f"{probe.delay_millis} ms at {start - self.start_at} s: {', '.join(descriptions)}"

    def print_report(self) -> None:
        groups: dict[tuple[str, bool], list[Probe]] = defaultdict(list)
        for row in csv.DictReader(read_lines(self.raw_directory / "probes.csv.gz")):
            probe = Probe(int(row["delay_ms"]), int(row["acknowledged_ms"]), row["path"].split())
            groups[row["channel"], row["is_excused"] == "true"].append(probe)
        print(
            "\n| Channel | Faults' paths | Probes | Median | 90% | p99 | Break P3"
            " | The worst, with the stolen time of its machines |"
        )
        print("| --- " * 8 + "|")
        late_probes: list[Probe] = []
        for (channel, is_excused), probes in sorted(groups.items()):
            probes.sort()
            limit_millis = get_percentile(probes, 50) + DELAY_LIMIT_MILLIS
            late = [probe for probe in probes if probe.delay_millis > limit_millis]
            late_probes += [] if is_excused else late
            cells: list[object] = [channel, "On" if is_excused else "Off", len(probes)]
            cells += [get_percentile(probes, percent) for percent in (50, 90, 99)]
            cells += ["Excused" if is_excused else len(late), self.describe_path(probes[-1])]
            print(f"| {' | '.join(map(str, cells))} |")
        self.print_late_hosts(late_probes)

    def print_late_hosts(self, late_probes: list[Probe]) -> None:
        print("\n| Tasks on a host | Probes that break P3 | The worst |\n| --- | --- | --- |")
        counts: Counter[str] = Counter()
        worst_probes = {}
        for probe in sorted(late_probes):
            for task in probe.path:
                name = f"{task.partition('-')[0]} on {self.get_host(task, probe)}"
                counts[name] += 1
                worst_probes[name] = probe
        for name, count in counts.most_common(LISTED_PATH_COUNT):
            print(f"| {name} | {count} | {self.describe_path(worst_probes[name])} |")
