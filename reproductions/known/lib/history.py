"""Records acknowledged events, HTTP reads and result topics, and checks them against the brief's promises."""
import bisect
import collections
import datetime
import json
import math
import os
import subprocess
import threading
import time
from cluster import wait_until

JOB = "shop"
JOB_PATH = f"/v1/jobs/{JOB}"
KEYS = [f"seller-{index}" for index in range(20)]
WINDOW_MS, RETENTION_MS = 2000, 4000
SOURCE = (
    "CREATE SOURCE events (k VARCHAR, ts TIMESTAMP, amount BIGINT, title VARCHAR) WITH"
    " (bootstrap_servers = '${kafka}', topic = 'events');\n"
)
TOTALS = (
    "CREATE MATERIALIZED VIEW totals AS SELECT k, COUNT(*) AS event_count FROM events GROUP BY k;\n"
)
WINDOWED = (
    "CREATE MATERIALIZED VIEW windowed WITH (retention = '4 seconds') AS SELECT k, window_start,"
    " COUNT(*) AS event_count FROM TUMBLE(events, ts, INTERVAL '2' SECOND) GROUP BY k,"
    " window_start;\n"
)
Event = collections.namedtuple("Event", "key partition time_ms acknowledged")
Read = collections.namedtuple("Read", "start end node key status version complete_through row")


def log(*values):
    print(time.strftime("%T"), *values, flush=True)


def require(value, description):
    if not value:
        raise RuntimeError(f"precondition failed: {description}")
    return value


def declare_sink(name, view):
    return (
        f"CREATE SINK {name} FROM {view} WITH (bootstrap_servers = '${{kafka}}', topic ="
        f" '{name}');\n"
    )


def declare_partition_counts(partition_count):
    outputs = ", ".join(
        f"COUNT(*) FILTER (WHERE amount = {index}) AS count_{index}"
        for index in range(partition_count)
    )
    return f"CREATE MATERIALIZED VIEW totals AS SELECT k, {outputs} FROM events GROUP BY k;"


def get_window_key(event):
    return event.key, event.time_ms // WINDOW_MS * WINDOW_MS


def parse_time(text):
    return datetime.datetime.fromisoformat(text).timestamp() if text else 0


def read_cpu_ticks():
    """Return (idle, total) for the cores of this process."""
    lines = [
        line.split()
        for line in open("/proc/stat")
        if line.startswith("cpu")
        and line[3].isdigit()
        and int(line.split()[0][3:]) in os.sched_getaffinity(0)
    ]
    return sum(int(line[4]) + int(line[5]) for line in lines), sum(
        sum(map(int, line[1:9])) for line in lines
    )


def format_cpu_load(earlier_ticks):
    idle, total = (now - earlier for now, earlier in zip(read_cpu_ticks(), earlier_ticks))
    return f"CPU load {1 - idle / total:.0%}"


class History:
    """A key is a seller for the view `totals`, and (seller, window_start) for the view `windowed`."""

    def __init__(self, cluster, sql, partition_count=2, parallelism=2, result_topics=()):
        self.cluster, self.partitions, self.events, self.reads, self.threads = (
            cluster,
            list(range(partition_count)),
            [],
            [],
            [],
        )
        self.stop_event = threading.Event()
        cluster.start_all()
        cluster.send_command("create", "events", partition_count)
        for topic in result_topics:
            cluster.send_command("create", topic, 1, "cleanup.policy=compact")
        cluster.submit_job(JOB, sql, parallelism)
        log(
            "the job runs:",
            {task["id"]: task["worker"] for task in cluster.get_tasks(JOB).values()},
        )

    def send_events(self, repeat_count=1, partitions=None, keys=KEYS, time_ms=None, **fields):
        """Send `repeat_count` events for each key and partition, and return them once Kafka has acknowledged
        all."""
        time_ms = time_ms or int(time.time() * 1000)
        pairs = [
            (key, partition)
            for _ in range(repeat_count)
            for key in keys
            for partition in partitions or self.partitions
        ]
        self.cluster.send_command(
            "send",
            *(
                word
                for key, partition in pairs
                for word in (
                    partition,
                    json.dumps({"k": key, "ts": time_ms, "amount": partition} | fields),
                )
            ),
        )
        acknowledged = time.time()
        events = [Event(key, partition, time_ms, acknowledged) for key, partition in pairs]
        self.events += events
        return events

    def read_rows(self, node="w0", keys=KEYS, view="totals", timeout_ms=300):
        start = time.time()
        status, reply = self.cluster.call_node(
            node,
            "POST",
            f"{JOB_PATH}/views/{view}/batch-get",
            {"keys": list(keys), "timeout_ms": timeout_ms},
            3,
        )
        end, reads = time.time(), []
        for key, result in zip(
            keys, reply["results"] if status == 200 else [{"status": f"http_{status}"}] * len(keys)
        ):
            row = result.get("row", {})
            version = {"ok": row.get("version"), "absent": 0, "expired": math.inf}.get(
                result["status"]
            )
            reads.append(
                Read(
                    start,
                    end,
                    node,
                    key,
                    result["status"],
                    version,
                    parse_time(row.get("complete_through")),
                    row,
                )
            )
        self.reads += reads
        return reads

    def start_loop(self, action, interval=0.1):
        def repeat_action():
            while not self.stop_event.wait(interval):
                action()

        self.threads.append(threading.Thread(target=repeat_action, daemon=True))
        self.threads[-1].start()

    def stop_loops(self):
        self.stop_event.set()
        [thread.join() for thread in self.threads]
        self.stop_event.clear()

    def count_published(self, node="w0"):
        return sum(read.version or 0 for read in self.read_rows(node))

    def wait_until_exact(self, timeout=30, node="w0"):
        return wait_until(
            lambda: {read.key: read.version for read in self.read_rows(node)}
            == collections.Counter(event.key for event in self.events),
            timeout,
        )

    def get_status(self):
        return self.cluster.get_json(JOB_PATH)

    def repair_job(self, accepts_loss):
        status, reply = self.cluster.call_node(
            "c0", "POST", JOB_PATH + "/repair" + "?accept_loss=true" * accepts_loss, timeout=40
        )
        log(f"repair with accept_loss={accepts_loss}:", status, str(reply)[:500])
        return status

    def apply_retention(self):
        """Let Kafka's retention delete all input so far. A lower retention.ms stands in for the passing of time."""
        command = self.cluster.send_command
        command("configure", "events", "retention.ms", 1000)
        require(
            wait_until(
                lambda: all(
                    command("earliest", "events", each) == command("latest", "events", each)
                    for each in self.partitions
                ),
                40,
            ),
            "retention deletes the input",
        )
        command("configure", "events", "retention.ms", 604800000)

    def read_topic(self, topic):
        """Return (key, version) of each record that a read_committed consumer gets from the start of `topic`."""
        output = subprocess.run(
            [
                "kcat",
                "-C",
                "-b",
                self.cluster.bootstrap,
                "-t",
                topic,
                "-e",
                "-q",
                "-X",
                "isolation.level=read_committed",
            ],
            capture_output=True,
            text=True,
            timeout=60,
            check=True,
        ).stdout
        return [
            ((row["k"], row["window_start"]) if "window_start" in row else row["k"], row["version"])
            for row in map(json.loads, output.splitlines())
        ]

    def find_read_regressions(self):
        """Return (earlier, later) for each read that covers less than one that had ended before its start."""
        by_key, regressions = collections.defaultdict(list), []
        for read in self.reads:
            if read.version is not None:
                by_key[read.key].append(read)
        for reads in by_key.values():
            ended, highest = collections.deque(sorted(reads, key=lambda read: read.end)), None
            for read in sorted(reads, key=lambda read: read.start):
                while ended and ended[0].end < read.start:
                    highest = max(
                        filter(None, [highest, ended.popleft()]), key=lambda each: each.version
                    )
                if highest and read.version < highest.version:
                    regressions.append((highest, read))
        return regressions

    def find_incomplete_reads(self):
        """Return (read, required_version) for each row of `totals` that lacks events acknowledged before
        its complete_through."""
        times = {
            key: sorted(event.acknowledged for event in self.events if event.key == key)
            for key in KEYS
        }
        # Only events that were acknowledged before the read began are required.
        pairs = [
            (read, bisect.bisect_left(times[read.key], min(read.complete_through, read.start)))
            for read in self.reads
            if read.status == "ok" and read.key in times
        ]
        return [(read, required) for read, required in pairs if read.version < required]


def list_off_path_pairs(history, failed_workers):
    """Return each (key, partition) whose owner and source are both outside `failed_workers`."""
    tasks = history.cluster.get_tasks(JOB)
    owners = {
        key: history.cluster.get_json(f"{JOB_PATH}/views/totals/paths/{key}")["owner"]
        for key in KEYS
    }
    return [
        (key, partition)
        for key in KEYS
        for partition in history.partitions
        if tasks[owners[key]]["worker"] not in failed_workers
        and tasks[f"source-{partition}"]["worker"] not in failed_workers
    ]


def compute_delays(history, pairs, start, end):
    """Return, for each event of the (key, partition) `pairs` that was acknowledged in the period, the seconds
    until a read covered it."""
    reads, events, delays = collections.defaultdict(list), collections.defaultdict(list), []
    for read in history.reads:
        reads[read.key] += [read] * (read.status == "ok")
    for event in history.events:
        events[event.key, event.partition].append(event)
    for key, partition in pairs:
        index = 0
        for count, event in enumerate(events[key, partition], 1):
            while index < len(reads[key]) and reads[key][index].row[f"count_{partition}"] < count:
                index += 1
            if start < event.acknowledged < end:
                delays.append(
                    reads[key][index].end - event.acknowledged
                    if index < len(reads[key])
                    else math.inf
                )
    return delays


def find_topic_regressions(records):
    """Return (key, earlier_version, version) for each record whose version does not exceed its key's
    previous one."""
    last_versions, regressions = {}, []
    for key, version in records:
        if version <= last_versions.get(key, 0):
            regressions.append((key, last_versions[key], version))
        last_versions[key] = version
    return regressions


def describe_regressions(regressions):
    if not regressions:
        return "no read went back"
    earlier, later = max(regressions, key=lambda pair: pair[0].version - pair[1].version)

    def describe(read):
        return f"{(f'version {read.version}' if read.status == 'ok' else read.status)} through {read.node}"

    return (
        f"reads of {len({pair[0].key for pair in regressions})} keys went back, such as"
        f" {earlier.key} from {describe(earlier)} to {describe(later)}"
    )
