"""The three parts of the acceptance check. They run in order on one cluster."""

import heapq
import shutil
import time
from contextlib import ExitStack, closing
from typing import Iterable, Optional

from .checks import CheckFailure, check_condition, print_progress, wait_until
from .cluster import CHECKOUT, Cluster
from .file_reads import FileReadWatcher
from .monitors import HttpMonitor, TopicMonitor
from .producer import CountingProducer, compute_partition
from .rows import SELLERS, VERSION_INDEX, VIEWS, JsonObject, View, extract_row

BATCH_KEY_COUNT = 10_000
# Every fifth of the 200 busiest sellers: each has events in every second, and most are not split.
PROBE_RANKS = slice(0, 200, 5)
HOLD_SECONDS = 4
IDLE_TIMEOUT_SECONDS = 60

Tasks = dict[str, JsonObject]


class Scenario(ExitStack):
    def __init__(self, cluster: Cluster, is_keyed: bool, events_per_second: int) -> None:
        super().__init__()
        kafka = cluster.manifest["kafka"]
        cluster.run_braid(
            "submit", str(CHECKOUT / "examples/pollenfeed.sql"), "--set", f"kafka={kafka}"
        )
        self.cluster = cluster
        self.events_per_second = events_per_second
        self.producer = CountingProducer(kafka, is_keyed)
        self.topics = {
            view: self.enter_context(closing(TopicMonitor(kafka, view))) for view in VIEWS
        }
        # The celebrity comes first.
        self.probe_keys: list[str] = []
        self.http: HttpMonitor

    def check_skewed_load(self, event_count: int) -> None:
        self.producer.produce_events("--count", str(event_count))
        self.check_totals("1. Skewed load")
        sellers = self.producer.expected_rows[SELLERS.name]
        self.probe_keys = heapq.nlargest(
            PROBE_RANKS.stop, sellers, key=lambda key: sellers[key][VERSION_INDEX]
        )[PROBE_RANKS]
        self.http = self.enter_context(closing(HttpMonitor(self.cluster, self.probe_keys)))
        self.topics[SELLERS].write_times = {key: [] for key in self.probe_keys}
        celebrity = self.probe_keys[0]
        partials = self.cluster.get_path(SELLERS, celebrity)["partials"]
        check_condition(
            len(partials) > 1, f"the celebrity {celebrity} has the partial tasks {partials}"
        )
        share = sellers[celebrity][VERSION_INDEX] / event_count
        print_progress(
            f"The celebrity {celebrity} has {share:.1%} of the events and {len(partials)} partial tasks"
        )

    def check_local_recovery(self) -> None:
        path = self.cluster.get_path(SELLERS, self.probe_keys[0])
        with self.producer.run_background_load(self.events_per_second):
            start_seconds = time.time()
            wait_until(
                lambda: self.has_published(self.probe_keys, start_seconds, float("inf")), "the load"
            )
            self.check_aggregate_restart(path["owner"])
            for task_id in (path["partials"][0], path["sink"], "source-0"):
                self.check_restart(task_id)
            self.check_worker_kill(self.cluster.list_tasks()[path["owner"]]["worker"])
        self.check_totals("2. Restarts and a killed worker")

    def check_cold_start(self) -> None:
        self.cluster.start_nodes()
        nodes = self.cluster.list_nodes("worker", "coordinator")
        with self.producer.run_background_load(self.events_per_second):
            start_seconds = time.time()
            wait_until(
                lambda: self.has_published(self.probe_keys, start_seconds, float("inf")), "the load"
            )
            tasks = self.cluster.list_tasks()
            self.cluster.kill_nodes(nodes)
            for node in nodes:
                shutil.rmtree(node["data_directory"])
            start_seconds = time.time()
            self.cluster.start_nodes()
            self.wait_for_new_epochs(tasks, tasks)
            print_progress(
                f"All tasks run {time.time() - start_seconds:.1f} s after `cluster up` on empty disks"
            )
        self.check_totals("3. Every node killed")

    def check_aggregate_restart(self, task_id: str) -> None:
        wait_until(
            lambda: self.cluster.list_tasks()[task_id]["metrics"].get("checkpoints"), "a checkpoint"
        )
        before = self.cluster.list_tasks()
        watcher = FileReadWatcher(self.cluster.directory / "storage")
        after = self.check_restart(task_id)
        # The coordinators read their own objects, outside jobs/.
        reads = sorted(path for path in watcher.collect_reads() if path.startswith("jobs/"))
        foreign_reads = [
            path for path in reads if not path.startswith(before[task_id]["storage_prefix"])
        ]
        check_condition(
            reads and not foreign_reads, f"while {task_id} recovered, {reads} were read"
        )
        replayed_bytes, backfilled_count = (
            sum_source_metric(after, name) - sum_source_metric(before, name)
            for name in ("replayed_buffer_bytes", "backfilled_records")
        )
        summary = (
            f"{replayed_bytes:,} bytes from the buffers and {backfilled_count:,} records from Kafka"
        )
        check_condition(
            replayed_bytes > 0 and backfilled_count == 0, f"{task_id} replayed {summary}"
        )
        print_progress(
            f"  It replayed {summary}. Objects read: {len(reads)}, all under its own prefix"
        )

    def check_restart(self, task_id: str) -> Tasks:
        before = self.cluster.list_tasks()
        off_path_keys = self.list_off_path_keys({task_id})
        self.cluster.send_request(f"/tasks/{task_id}/restart?hold_ms={HOLD_SECONDS * 1000}", {})
        start_seconds = time.time()
        after = self.wait_for_new_epochs(before, [task_id])
        # The margins exclude rows from before the restart and from after the recovery.
        interval = (start_seconds + 0.5, start_seconds + HOLD_SECONDS - 0.5)
        check_condition(off_path_keys, f"every probe key is on the path of {task_id}")
        wait_until(
            lambda: self.has_published(off_path_keys, *interval),
            f"rows off the path of {task_id}",
            30,
        )
        print_progress(
            f"Only {task_id} has a new epoch. "
            f"All {len(off_path_keys)} probe keys off its path published while it was held"
        )
        return after

    def check_worker_kill(self, worker_id: str) -> None:
        before = self.cluster.list_tasks()
        lost_task_ids = {task_id for task_id, task in before.items() if task["worker"] == worker_id}
        off_path_keys = self.list_off_path_keys(lost_task_ids)
        start_seconds = time.time()
        self.cluster.kill_nodes(
            [node for node in self.cluster.list_nodes("worker") if node["id"] == worker_id]
        )
        self.wait_for_new_epochs(before, lost_task_ids)
        end_seconds = time.time()
        wait_until(
            lambda: self.has_published(self.probe_keys, end_seconds, float("inf")),
            "rows after the kill",
        )
        gap_seconds = max(
            (
                later - earlier
                for key in off_path_keys
                for earlier, later in zip(
                    self.http.change_times[key], self.http.change_times[key][1:]
                )
                if later > start_seconds
            ),
            default=0,
        )
        print_progress(
            f"Only the {len(lost_task_ids)} of {len(before)} tasks on the killed {worker_id} have a new epoch, "
            f"and ran after {end_seconds - start_seconds:.1f} s. The longest pause over HTTP "
            f"of {len(off_path_keys)} probe keys off their path was {gap_seconds:.2f} s"
        )

    def list_off_path_keys(self, task_ids: set[str]) -> list[str]:
        paths = {key: self.cluster.get_path(SELLERS, key) for key in self.probe_keys}
        return [
            key
            for key, path in paths.items()
            if task_ids.isdisjoint(
                [path["owner"], path["sink"], *path["partials"], self.find_only_source(key)]
            )
        ]

    def find_only_source(self, key: str) -> Optional[str]:
        """Keyed input has all events of a seller in one partition."""
        if not self.producer.is_keyed:
            return None
        source_count = sum(task["kind"] == "source" for task in self.cluster.list_tasks().values())
        return f"source-{compute_partition(key, source_count)}"

    def has_published(self, keys: list[str], start_seconds: float, end_seconds: float) -> bool:
        """Returns whether each key had a new row within the interval, over HTTP and in the topic."""
        return all(
            any(start_seconds < seconds < end_seconds for seconds in times[key])
            for times in (self.http.change_times, self.topics[SELLERS].write_times)
            for key in keys
        )

    def wait_for_new_epochs(self, before: Tasks, expected_task_ids: Iterable[str]) -> Tasks:
        """Waits until every task runs, and checks that exactly the expected ones have restarted."""
        expected = set(expected_task_ids)
        tasks: Tasks = {}

        def list_restarted() -> set[str]:
            return {
                task_id
                for task_id, task in tasks.items()
                if task["epoch"] != before[task_id]["epoch"]
            }

        def has_recovered() -> bool:
            tasks.update(self.cluster.list_tasks())
            return expected <= list_restarted() and all(
                task["state"] == "running" for task in tasks.values()
            )

        wait_until(has_recovered, f"the recovery of {sorted(expected)}")
        check_condition(
            list_restarted() == expected, f"{sorted(list_restarted() - expected)} restarted too"
        )
        return tasks

    def check_totals(self, title: str) -> None:
        for view, topic in self.topics.items():
            self.check_topic_rows(topic)
            self.check_http_rows(view)
        if self.probe_keys:
            check_condition(not self.http.violations, str(self.http.violations[:10]))
        invalid_count = self.producer.invalid_count
        wait_until(
            lambda: self.cluster.send_request("")["rejected_count"] == invalid_count,
            f"rejected_count {invalid_count}",
            30,
        )
        key_counts = " and ".join(
            f"{len(topic.rows):,} {view.name}" for view, topic in self.topics.items()
        )
        record_count = sum(topic.record_count for topic in self.topics.values())
        print_progress(
            f"{title}: after {self.producer.event_count:,} events, {key_counts} are exact over HTTP and in "
            f"the topics ({record_count:,} records). No version fell. Rejected: {invalid_count}"
        )

    def check_topic_rows(self, topic: TopicMonitor) -> None:
        """Waits for as long as records arrive."""
        expected_rows = self.producer.expected_rows[topic.view.name]
        record_count, deadline = -1, 0.0
        while not topic.violations and topic.rows != expected_rows:
            if topic.record_count != record_count:
                record_count, deadline = topic.record_count, time.monotonic() + IDLE_TIMEOUT_SECONDS
            if time.monotonic() > deadline:
                differences = [
                    f"{key} is {topic.rows.get(key)}, expected {expected_rows.get(key)}"
                    for key in topic.rows.keys() | expected_rows.keys()
                    if topic.rows.get(key) != expected_rows.get(key)
                ]
                raise CheckFailure(
                    f"{len(differences)} keys differ in {topic.view.topic}: {differences[:10]}"
                )
            time.sleep(0.5)
        check_condition(not topic.violations, str(topic.violations[:10]))

    def check_http_rows(self, view: View) -> None:
        expected_rows = self.producer.expected_rows[view.name]
        keys = list(expected_rows)
        for batch_index, start in enumerate(range(0, len(keys), BATCH_KEY_COUNT)):
            for result in self.cluster.get_rows(
                view, keys[start : start + BATCH_KEY_COUNT], batch_index, 30_000
            ):
                expected_row = expected_rows[result["key"]]
                if result["status"] != "ok" or extract_row(result["row"]) != expected_row:
                    raise CheckFailure(f"HTTP returned {result}, expected {expected_row}")


def sum_source_metric(tasks: Tasks, name: str) -> int:
    return sum(task["metrics"][name] for task in tasks.values() if task["kind"] == "source")
