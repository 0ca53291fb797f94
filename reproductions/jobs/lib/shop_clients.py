"""Clients that record every reply and result record of the script combined-features."""
import collections
import http.client
import itertools
import json
import random
import subprocess
import threading
import time
from harness import build_headers, open_connection
from shop_load import PROBE_SELLERS, WINDOW_MS, get_hot_seller

Reply = collections.namedtuple("Reply", "job view route key worker start end status content")


class Readers:
    """Each worker has one reader of the probe sellers and one of all other routes."""

    def __init__(self, worker_urls, job, customer_count):
        self.job, self.customer_count, self.added_views = job, customer_count, []
        self.replies, self.stop_event = [], threading.Event()
        self.threads = [
            threading.Thread(target=self.poll_worker, args=[worker, url, requests], daemon=True)
            for worker, url in worker_urls.items()
            for requests in (self.generate_probes(), self.generate_feature_reads())
        ]
        for thread in self.threads:
            thread.start()

    @staticmethod
    def generate_probes():
        while True:
            keys = PROBE_SELLERS + [get_hot_seller(time.time() - age) for age in (0, 15)]
            yield "sellers", "batch-get", None, {"keys": keys, "timeout_ms": 150}

    def generate_feature_reads(self):
        for index in itertools.count():
            seller = random.choice([random.choice(PROBE_SELLERS), get_hot_seller(time.time())])
            query = "timeout_ms=300"
            yield "top_sellers", f"top?{query}", None, None
            yield "items", f"prefix/{seller}?{query}" + index % 2 * "&order_by=s", seller, None
            yield "windows", f"windows/{seller}?{query}&last=12", seller, None
            until = int(time.time() * 1000) - index % 3 * WINDOW_MS
            yield "windows", f"windows/{seller}?{query}&last=3&merge=true&until={until}", seller, None
            keys = [f"customer-{random.randrange(self.customer_count)}" for _ in range(10)]
            yield "customers", "batch-get", None, {"keys": keys, "timeout_ms": 300}
            keys = PROBE_SELLERS + [get_hot_seller(time.time())]
            for view in self.added_views:
                yield view, "batch-get", None, {"keys": keys, "timeout_ms": 300}

    def poll_worker(self, worker, url, requests):
        connection = open_connection(url, 30)
        for view, route, key, body in requests:
            job, start = self.job, time.time()
            try:
                connection.request(
                    "POST" if body else "GET",
                    f"/v1/jobs/{job}/views/{view}/{route}",
                    body and json.dumps(body).encode(),
                    build_headers(),
                )
                response = connection.getresponse()
                status, content = response.status, response.read()
                self.replies.append(
                    Reply(job, view, route, key, worker, start, time.time(), status, content)
                )
            except (OSError, http.client.HTTPException):
                connection.close()
            if self.stop_event.wait(max(0.01, start + 0.15 - time.time())):
                return

    def stop_reading(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()


class TopicConsumer:
    """Records (arrival time, partition, key, value) of each committed record."""

    def __init__(self, cluster, topic):
        self.records = []
        options = ["isolation.level=read_committed", "fetch.wait.max.ms=50", "check.crcs=true"]
        self.process = subprocess.Popen(
            ["kcat", "-C", "-b", cluster.kafka.address, "-t", topic, "-q", "-u", "-E"]
            + ["-o", "beginning", "-f", "%p %S %k\n%s"]
            + [argument for option in options for argument in ("-X", option)],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        cluster.child_processes.append(self.process)
        threading.Thread(target=self.read_records, daemon=True).start()

    def read_records(self):
        while header := self.process.stdout.readline():
            partition, size, key = header[:-1].decode().split(" ", 2)
            value = self.process.stdout.read(max(0, int(size)))
            self.records.append((time.time(), int(partition), key, value))
