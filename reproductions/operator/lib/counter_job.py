"""A job with one view and one sink."""
import random

import collections
import contextlib
import shutil
from harness import KAFKA_OPTIONS, wait_until

SQL = f"""CREATE SOURCE events (k VARCHAR NOT NULL) WITH ({KAFKA_OPTIONS}, topic = 'events');
CREATE MATERIALIZED VIEW totals AS SELECT k, COUNT(*) AS total FROM events GROUP BY k;
CREATE SINK results FROM totals WITH ({KAFKA_OPTIONS}, topic = 'results');"""


class CounterJob:
    def __init__(self, environment):
        self.directory, self.random, self.expected = (
            environment.directory,
            random.Random(1),
            collections.Counter(),
        )
        self.kafka = environment.start_kafka()
        self.kafka.create_topic("events", 1)
        self.cluster = environment.create_cluster(worker_count=1)
        self.cluster.start_nodes()
        self.cluster.submit_job("counts", SQL, "--parallelism", 4)

    def produce_events(self, event_count, hot_share=0.0):
        keys = [
            "hot" if self.random.random() < hot_share else f"k{self.random.randrange(100)}"
            for _ in range(event_count)
        ]
        self.expected.update(keys)
        self.kafka.produce_records("events", 0, [{"k": key} for key in keys])
        self.cluster.wait_until_caught_up("counts")

    def get_task_directory(self, task):
        return self.cluster.storage / self.cluster.get_tasks("counts")[task]["storage_prefix"]

    @contextlib.contextmanager
    def suspend_job(self):
        """Cancel the job, which writes checkpoints, and resume it after the block."""
        assert self.cluster.send_request("DELETE", "/v1/jobs/counts")[1]["has_final_checkpoint"]
        yield
        assert (
            self.cluster.send_request("POST", "/v1/jobs", {"name": "counts", "sql": SQL})[0] == 201
        )

    def delete_state(self, *tasks):
        """Delete the checkpoints and backups of the tasks."""
        directories = [self.get_task_directory(task) for task in tasks]
        with self.suspend_job():
            for directory in directories:
                shutil.rmtree(directory)
                shutil.rmtree(str(directory).replace("/jobs/", "/backups/"))

    def wait_for_failure(self):
        wait_until(lambda: self.cluster.get_status("counts").get("failures"), 40, "a failure")

    def read_totals(self):
        return {row["k"]: row["total"] for row in self.cluster.export_rows("counts", "totals")}

    def check_totals(self):
        self.cluster.wait_until_caught_up("counts")
        wait_until(lambda: self.read_totals() == self.expected, 10, "exact totals")
