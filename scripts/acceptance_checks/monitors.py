"""Readers that watch the results while faults happen, and record violations of P2 and P5."""

import http.client
import subprocess
import threading
import time

from .cluster import Cluster
from .json_lines import read_batches
from .rows import SELLERS, VERSION_INDEX, JsonObject, Row, View, extract_row


class TopicMonitor:
    """Follows one result topic with kcat, as a read_committed consumer."""

    def __init__(self, kafka: str, view: View) -> None:
        self.view = view
        self.rows: dict[str, Row] = {}
        self.record_count = 0
        self.violations: list[str] = []
        # The record timestamps, in epoch seconds, of the keys that the caller adds.
        self.write_times: dict[str, list[float]] = {}
        self.kcat = subprocess.Popen(
            ["kcat", "-C", "-q", "-u", "-E", "-b", kafka, "-t", view.topic, "-o", "beginning"]
            + ["-X", "isolation.level=read_committed", "-f", '[%T,"%k",%s]\n'],
            stdout=subprocess.PIPE,
        )
        threading.Thread(target=self.read_records, daemon=True).start()

    def read_records(self) -> None:
        assert self.kcat.stdout is not None
        for _, records in read_batches(self.kcat.stdout):
            for timestamp_ms, key, row_json in records:
                self.accept_record(timestamp_ms, key, row_json)
            self.record_count += len(records)

    def accept_record(self, timestamp_ms: int, key: str, row_json: JsonObject) -> None:
        row = extract_row(row_json)
        previous = self.rows.get(key)
        if row_json[self.view.key_column] != key:
            self.violations.append(f"{self.view.topic}: the key {key} has the value {row_json}")
        if previous is not None and row[VERSION_INDEX] <= previous[VERSION_INDEX]:
            self.violations.append(f"{self.view.topic}: {key} went from {previous} to {row}")
        if key in self.write_times:
            self.write_times[key].append(timestamp_ms / 1000)
        self.rows[key] = row

    def close(self) -> None:
        self.kcat.kill()
        self.kcat.wait()


class HttpMonitor:
    """Reads a few sellers that already have rows, through every worker in turn."""

    def __init__(self, cluster: Cluster, keys: list[str]) -> None:
        self.cluster = cluster
        self.versions = dict.fromkeys(keys, 0)
        # The times, in epoch seconds, at which each key had a higher version than before.
        self.change_times: dict[str, list[float]] = {key: [] for key in keys}
        self.violations: list[str] = []
        self.request_count = 0
        self.is_closed = threading.Event()
        threading.Thread(target=self.poll_rows, daemon=True).start()

    def poll_rows(self) -> None:
        while not self.is_closed.wait(0.02):
            self.request_count += 1
            try:
                results = self.cluster.get_rows(
                    SELLERS, list(self.versions), self.request_count, 100
                )
            except (OSError, http.client.HTTPException):
                # The worker, or every worker, has been killed.
                continue
            for result in results:
                if result["status"] != "unavailable":
                    self.record_version(result["key"], (result.get("row") or {}).get("version", 0))

    def record_version(self, key: str, version: int) -> None:
        if version == 0 or version < self.versions[key]:
            self.violations.append(
                f"HTTP: {key} went from version {self.versions[key]} to {version}"
            )
        elif version > self.versions[key]:
            self.versions[key] = version
            self.change_times[key].append(time.time())

    def close(self) -> None:
        self.is_closed.set()
