"""Passes generated events to kcat, and counts them independently of Braid."""

import subprocess
import threading
import zlib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Iterator

from .checks import check_condition
from .cluster import BRAID
from .json_lines import enlarge_pipe, read_batches
from .rows import COLUMNS, REVENUE_INDEX, VERSION_INDEX, VIEWS, JsonObject, Row

COLUMN_INDEX_BY_TYPE = {"click": 0, "cart": 1, "payment": 2}
INVALID_RECORDS = (
    b"not json",
    b'{"type":"click","seller_id":"s-0"}',
    b'{"type":"payment","seller_id":"s-0","item_id":"SKU-0","amount_cents":"many"}',
)
INVALID_RECORD_PERIOD = 100_000


class CountingProducer:
    def __init__(self, kafka: str, is_keyed: bool) -> None:
        self.kafka = kafka
        self.is_keyed = is_keyed
        self.expected_rows: dict[str, dict[str, Row]] = {
            view.name: defaultdict(lambda: [0] * len(COLUMNS)) for view in VIEWS
        }
        self.event_count = 0
        self.invalid_count = 0
        self.is_stopping = threading.Event()

    def produce_events(self, *load_options: str) -> None:
        """Returns when Kafka has acknowledged every event."""
        command = ["kcat", "-P", "-b", self.kafka, "-t", "events", "-X", "enable.idempotence=true"]
        if self.is_keyed:
            command += ["-K", "\t", "-X", "partitioner=consistent_random"]
        with (
            subprocess.Popen(
                [BRAID, "load", "--celebrity-period", "24h", *load_options], stdout=subprocess.PIPE
            ) as generator,
            subprocess.Popen(command, stdin=subprocess.PIPE) as kcat,
        ):
            assert generator.stdout is not None and kcat.stdin is not None
            enlarge_pipe(kcat.stdin)
            for lines, events in read_batches(generator.stdout):
                self.count_events(events)
                if self.is_keyed:
                    lines = [
                        event["seller_id"].encode() + b"\t" + line
                        for event, line in zip(events, lines)
                    ]
                while self.invalid_count * INVALID_RECORD_PERIOD < self.event_count:
                    lines.append(INVALID_RECORDS[self.invalid_count % len(INVALID_RECORDS)])
                    self.invalid_count += 1
                kcat.stdin.write(b"\n".join([*lines, b""]))
                kcat.stdin.flush()
                if self.is_stopping.is_set():
                    generator.kill()
                    break
        check_condition(self.is_stopping.is_set() or generator.returncode == 0, "braid load failed")
        check_condition(kcat.returncode == 0, "kcat could not deliver every event")

    @contextmanager
    def run_background_load(self, events_per_second: int) -> Iterator[None]:
        with ThreadPoolExecutor(max_workers=1) as executor:
            load = executor.submit(
                self.produce_events, "--rate", str(events_per_second), "--duration", "1h"
            )
            try:
                yield
            finally:
                self.is_stopping.set()
            load.result()
        self.is_stopping.clear()

    def count_events(self, events: list[JsonObject]) -> None:
        self.event_count += len(events)
        for view in VIEWS:
            rows, key_column = self.expected_rows[view.name], view.key_column
            for event in events:
                row = rows[event[key_column]]
                row[COLUMN_INDEX_BY_TYPE[event["type"]]] += 1
                row[VERSION_INDEX] += 1
                if event["type"] == "payment":
                    row[REVENUE_INDEX] += event["amount_cents"]


def compute_partition(key: str, partition_count: int) -> int:
    """Returns the choice of librdkafka's partitioner consistent_random."""
    return zlib.crc32(key.encode()) % partition_count
