"""Starts Kafka and Braid nodes of any release as separate processes on loopback, and talks to them."""
import collections
import contextlib
import gzip
import http.client
import itertools
import json
import os
import pathlib
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback

KAFKA_ADDRESS = "127.0.0.1:9092"
KAFKA_OPTIONS = f"bootstrap_servers = '{KAFKA_ADDRESS}'"
IS_CONTROL = "--control" in sys.argv
START_TIME = time.time()
# (partition, offset, k) of each produced event that has the field k
PRODUCED_EVENTS = []


def get_program(release="new"):
    return os.environ["BRAID" if release == "new" else "BRAID_" + release.upper()]


def log_message(*values):
    print(f"[{time.time() - START_TIME:6.1f}]", *values, flush=True)


def wait_until(condition, timeout, description=None, interval=0.3):
    """Return the first true value of condition. At the timeout, raise if description is given."""
    deadline = time.time() + timeout
    while not (value := condition()):
        if time.time() > deadline:
            if description:
                raise TimeoutError(f"timeout of {timeout} s while waiting for {description}")
            break
        time.sleep(interval)
    return value


def build_crc_table():
    table = []
    for value in range(256):
        for _ in range(8):
            value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
        table.append(value)
    return table


def compute_crc32c(data, table=build_crc_table()):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = table[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


def encode_varint(value):
    value, output = value << 1, bytearray()
    while value > 127:
        output.append(value & 127 | 128)
        value >>= 7
    return bytes(output) + bytes([value])


def encode_string(text):
    return struct.pack(">h", len(text)) + text.encode()


class Kafka:
    """One broker from the distribution's jars, and the few requests that the scripts need."""

    def __init__(self, directory):
        self.directory = directory
        class_path = pathlib.Path(get_program()).resolve().parent.parent / "lib" / "*"
        subprocess.run(
            [
                "java",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                class_path,
                "dev.braid.localkafka.StartBroker",
                directory,
                "127.0.0.1",
                "127.0.0.1",
            ],
            check=True,
        )

    def wait_until_ready(self):
        def is_listening():
            with contextlib.suppress(OSError):
                return self.send_request(18, 0, b"")

        wait_until(is_listening, 90, "the broker")

    def stop_broker(self):
        with contextlib.suppress(OSError, ValueError):
            pid = int((self.directory / "broker.pid").read_text().split()[0])
            if str(self.directory) in pathlib.Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal.SIGKILL)
                wait_until(lambda: not pathlib.Path(f"/proc/{pid}/cmdline").read_text(), 10)

    def send_request(self, api_key, version, body):
        request = struct.pack(">hhih", api_key, version, 1, -1) + body
        with socket.create_connection(("127.0.0.1", 9092), 40) as connection, connection.makefile(
            "rwb"
        ) as stream:
            stream.write(struct.pack(">i", len(request)) + request)
            stream.flush()
            header = stream.read(4)
            if len(header) < 4:
                raise OSError("the broker closed the connection")
            return stream.read(struct.unpack(">i", header)[0])[4:]

    def create_topic(self, topic, partition_count, settings={}):
        body = (
            struct.pack(">i", 1)
            + encode_string(topic)
            + struct.pack(">ihii", partition_count, 1, 0, len(settings))
        )
        body += b"".join(
            encode_string(name) + encode_string(value) for name, value in settings.items()
        )
        reply = self.send_request(19, 2, body + struct.pack(">ib", 30000, 0))
        assert struct.unpack_from(">h", reply, 10 + len(topic))[0] == 0, reply
        for partition in range(partition_count):
            wait_until(
                lambda: self.get_end_offset(topic, partition) >= 0, 30, "the partition's leader"
            )

    def delete_topic(self, topic):
        self.send_request(
            20, 1, struct.pack(">i", 1) + encode_string(topic) + struct.pack(">i", 30000)
        )

    def add_partitions(self, topic, partition_count):
        self.send_request(
            37,
            0,
            struct.pack(">i", 1)
            + encode_string(topic)
            + struct.pack(">iiib", partition_count, -1, 30000, 0),
        )
        wait_until(
            lambda: self.get_end_offset(topic, partition_count - 1) >= 0,
            30,
            "the partition's leader",
        )

    def get_end_offset(self, topic, partition):
        reply = self.send_request(
            2,
            1,
            struct.pack(">ii", -1, 1)
            + encode_string(topic)
            + struct.pack(">iiq", 1, partition, -1),
        )
        return struct.unpack(">q", reply[-8:])[0]

    def delete_records(self, topic, partition, before_offset):
        reply = self.send_request(
            21,
            0,
            struct.pack(">i", 1)
            + encode_string(topic)
            + struct.pack(">iiqi", 1, partition, before_offset, 30000),
        )
        assert reply[-2:] == b"\0\0", reply

    def get_committed_offset(self, group, topic, partition):
        reply = self.send_request(
            9,
            1,
            encode_string(group)
            + struct.pack(">i", 1)
            + encode_string(topic)
            + struct.pack(">ii", 1, partition),
        )
        return (
            struct.unpack_from(">q", reply, 14 + len(topic))[0]
            if len(reply) > 22 + len(topic)
            else -1
        )

    def produce_records(self, topic, partition, values):
        """Write values (dicts, text or bytes) with acks=all, and return the offset of the first."""
        first_offset = None
        for start in range(0, len(values), 2000):
            records = []
            for index, value in enumerate(values[start : start + 2000]):
                value = (
                    json.dumps(value, separators=(",", ":")) if isinstance(value, dict) else value
                )
                value = value.encode() if isinstance(value, str) else value
                body = (
                    b"\0\0"
                    + encode_varint(index)
                    + b"\x01"
                    + encode_varint(len(value))
                    + value
                    + b"\0"
                )
                records.append(encode_varint(len(body)) + body)
            now_ms = int(time.time() * 1000)
            content = struct.pack(
                ">hiqqqhii", 1, len(records) - 1, now_ms, now_ms, -1, -1, -1, len(records)
            )
            content += gzip.compress(b"".join(records), 1)
            batch = (
                struct.pack(">qiibI", 0, len(content) + 9, -1, 2, compute_crc32c(content)) + content
            )
            reply = self.send_request(
                0,
                3,
                struct.pack(">hhii", -1, -1, 30000, 1)
                + encode_string(topic)
                + struct.pack(">iii", 1, partition, len(batch))
                + batch,
            )
            _, error_code, offset = struct.unpack_from(">ihq", reply, 10 + len(topic))
            assert error_code == 0, f"Produce failed with error code {error_code}"
            first_offset = offset if first_offset is None else first_offset
            PRODUCED_EVENTS.extend(
                (partition, offset + index, value["k"])
                for index, value in enumerate(values[start : start + 2000])
                if isinstance(value, dict) and "k" in value
            )
        return first_offset

    def read_rows(self, topic):
        """Return each record key's committed rows in offset order, with None for a tombstone."""
        output = subprocess.run(
            [
                "kcat",
                "-C",
                "-b",
                KAFKA_ADDRESS,
                "-t",
                topic,
                "-q",
                "-e",
                "-o",
                "beginning",
                "-X",
                "isolation.level=read_committed",
                "-f",
                "%k\t%S\t%s\n",
            ],
            capture_output=True,
            timeout=120,
            check=True,
        ).stdout
        rows_by_key = collections.defaultdict(list)
        for line in output.decode(errors="replace").split("\n")[:-1]:
            key, value_length, value = line.split("\t", 2)
            rows_by_key[key].append(None if value_length == "-1" else json.loads(value))
        return rows_by_key


def list_order_violations(rows_by_key):
    """Return (key, earlier version, later version) wherever a version does not rise."""
    return [
        (key, earlier, later)
        for key, rows in rows_by_key.items()
        for earlier, later in itertools.pairwise(row["version"] if row else 0 for row in rows)
        if later <= earlier
    ]


class RepairRefusedError(Exception):
    """--accept-loss was refused, which ends a scenario. Its argument is the cluster."""


class Cluster:
    """Nodes c0.. and w0.. on a directory store."""

    def __init__(
        self,
        directory,
        storage=None,
        coordinator_count=1,
        worker_count=2,
        base_port=7000,
        heap="512m",
    ):
        self.directory, self.base_port, self.heap = directory, base_port, heap
        self.storage = storage or directory / "storage"
        self.storage.mkdir(parents=True, exist_ok=True)
        directory.mkdir(parents=True, exist_ok=True)
        self.coordinators = [f"c{index}" for index in range(coordinator_count)]
        self.workers = [f"w{index}" for index in range(worker_count)]
        self.processes, self.coordinator_options = {}, []
        self.environment = os.environ | {"XDG_STATE_HOME": str(directory / "state")}

    def get_port(self, node):
        return self.base_port + (0 if node[0] == "c" else 20) + 2 * int(node[1:])

    def start_node(self, node, release="new", extra_options=(), **overrides):
        options = {
            "id": node,
            "storage": f"file://{self.storage}",
            "data_directory": self.directory / node,
            "coordinators": ",".join(
                f"127.0.0.1:{self.get_port(each) + 1}" for each in self.coordinators
            ),
            "listen": f"127.0.0.1:{self.get_port(node) + 1}",
            "http_listen": f"127.0.0.1:{self.get_port(node)}",
        }
        is_worker = node[0] == "w"
        if is_worker:
            options |= {"threads": 1, "rack": f"rack-{int(node[1:]) % 2}"}
        arguments = [
            f"--{name.replace('_', '-')}={value}" for name, value in (options | overrides).items()
        ]
        self.processes[node] = subprocess.Popen(
            [
                get_program(release),
                "worker" if is_worker else "coordinator",
                *arguments,
                *extra_options,
                *([] if is_worker else self.coordinator_options),
            ],
            env=self.environment
            | {"BRAID_JAVA_OPTIONS": f"-Xmx{self.heap if is_worker else '256m'}"},
            stdout=open(self.directory / f"{node}.log", "a"),
            stderr=subprocess.STDOUT,
        )

    def start_nodes(self, release="new"):
        for node in self.coordinators + self.workers:
            self.start_node(node, release)
        for node in self.coordinators + self.workers:
            wait_until(lambda: self.is_ready(node), 90, f"/readyz of {node}")
        if release == "new":
            # A cluster on a copy of a running cluster's store waits for this.
            self.send_request("POST", "/v1/cluster/fence")

    def is_ready(self, node):
        return self.send_request("GET", "/readyz", node=node, timeout=2)[0] == 200

    def is_alive(self, node):
        return node in self.processes and self.processes[node].poll() is None

    def stop_node(self, node, signal_number=signal.SIGTERM, timeout=20):
        process = self.processes[node]
        process.send_signal(signal_number)
        try:
            return process.wait(timeout)
        except subprocess.TimeoutExpired:
            process.kill()
            return process.wait()

    def stop_nodes(self, signal_number=signal.SIGTERM):
        """Stop the coordinators, then the workers, as docs/operations.md says."""
        for node in sorted(self.processes):
            self.stop_node(node, signal_number)

    def read_log(self, node):
        return (self.directory / f"{node}.log").read_text(errors="replace")

    def send_request(self, method, path, body=None, node=None, timeout=40):
        """Return (status, decoded JSON). The status is 0 if the node did not answer."""
        node = node or next(
            (each for each in self.workers + self.coordinators if self.is_alive(each)), "c0"
        )
        connection = http.client.HTTPConnection("127.0.0.1", self.get_port(node), timeout=timeout)
        try:
            connection.request(method, path, body and json.dumps(body))
            response = connection.getresponse()
            content = response.read()
            with contextlib.suppress(ValueError):
                content = json.loads(content)
            return response.status, content
        except (OSError, http.client.HTTPException):
            return 0, None
        finally:
            connection.close()

    def run_command(self, *arguments, release="new", check=False, timeout=200):
        urls = ",".join(
            f"http://127.0.0.1:{self.get_port(node)}"
            for node in self.workers + self.coordinators
            if self.is_alive(node)
        )
        result = subprocess.run(
            [get_program(release), *map(str, arguments), "--url", urls],
            env=self.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout,
        )
        log_message(
            f"braid {' '.join(map(str, arguments))} -> {result.returncode}:"
            f" {result.stdout.strip()[:1200]}"
        )
        is_refused = "cannot continue without lowering" in result.stdout
        if is_refused and "--accept-loss" in arguments:
            raise RepairRefusedError(self)
        if check and result.returncode:
            raise RuntimeError(f"braid {arguments[0]} exited with {result.returncode}")
        return result

    def submit_job(self, name, sql, *arguments, release="new", check=True):
        path = self.directory / f"{name}.sql"
        path.write_text(sql)
        return self.run_command("submit", path, *arguments, release=release, check=check)

    def get_status(self, job):
        status, reply = self.send_request("GET", f"/v1/jobs/{job}", timeout=5)
        return reply if status == 200 else {}

    def get_tasks(self, job):
        status, reply = self.send_request("GET", f"/v1/jobs/{job}/tasks", timeout=5)
        return {task["id"]: task for task in reply["tasks"]} if status == 200 else {}

    def wait_until_caught_up(self, job, timeout=90, is_required=True):
        """Wait until the job runs and has read all input that is acknowledged now."""
        now = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 1))

        def is_caught_up():
            status = self.get_status(job)
            return (
                status.get("state") == "running" and (status.get("complete_through") or "") >= now
            )

        return wait_until(is_caught_up, timeout, is_required and f"job {job} to catch up")

    def export_rows(self, job, view, timeout=60):
        rows, cursor, deadline = [], "", time.time() + timeout
        while cursor is not None:
            status, reply = self.send_request(
                "GET",
                f"/v1/jobs/{job}/views/{view}/export?limit=10000"
                + (cursor and f"&cursor={cursor}"),
            )
            if status == 200:
                rows, cursor = rows + reply["rows"], reply["next_cursor"]
            elif time.time() > deadline:
                raise TimeoutError(f"the export of {view} got {status}: {reply}")
            else:
                time.sleep(0.3)
        return rows

    def checkpoint_job(self, job, sql):
        """Make all tasks write checkpoints now, by a cancellation and a resumption."""
        self.run_command("cancel", job, check=True)
        self.submit_job(job, sql)


class Environment:
    def __init__(self, directory):
        self.directory, self.clusters, self.kafka = directory, [], None

    def start_kafka(self):
        self.kafka = Kafka(self.directory / "kafka")
        self.kafka.wait_until_ready()
        return self.kafka

    def create_cluster(self, name="cluster", **options):
        self.clusters.append(
            Cluster(self.directory / name, base_port=7000 + 100 * len(self.clusters), **options)
        )
        return self.clusters[-1]


def continue_as_new_job(environment, cluster):
    """Start a job from the state of `counts`. It must lack no event outside the losses it names."""
    kafka, job_file = environment.kafka, next(environment.directory.glob("*/counts.sql"))
    sql = job_file.read_text().replace("'results'", "'new-results'")
    cluster.run_command("cancel", "counts", "--force", check=True)
    cluster.submit_job("new-counts", sql, "--from", "counts", "--accept-loss")
    cluster.wait_until_caught_up("new-counts")
    losses = cluster.get_status("new-counts")["origin"]["losses"]
    totals = {row["k"]: row["version"] for row in cluster.export_rows("new-counts", "totals")}

    def is_named(partition, offset):
        return any(
            loss["cause"] == "diverged"
            or loss["partition"] == partition
            and loss["from_offset"] <= offset
            and (loss["cause"] == "truncated" or offset < loss["to_offset"])
            for loss in losses
        )

    def has_equal_topic():
        rows_by_key = kafka.read_rows("new-results")
        return totals == {rows[-1]["k"]: rows[-1]["version"] for rows in rows_by_key.values()}

    produced = collections.Counter(key for _, _, key in PRODUCED_EVENTS)
    required = collections.Counter(key for *event, key in PRODUCED_EVENTS if not is_named(*event))
    wrong_keys = [
        key for key in produced | totals if not required[key] <= totals.get(key, 0) <= produced[key]
    ]
    has_sink = "'new-results'" in sql
    is_topic_wrong = has_sink and not wait_until(has_equal_topic, 15)
    violations = has_sink and list_order_violations(kafka.read_rows("results"))
    return wrong_keys or is_topic_wrong or violations, (
        f"a new job names {[loss['loss'] for loss in losses]}, and counts {sum(totals.values())} of"
        f" {len(PRODUCED_EVENTS)} events; wrong keys: {wrong_keys[:3]}; its topic differs:"
        f" {is_topic_wrong}; falling versions of the original: {violations}"
    )


def run_and_continue(scenario, environment):
    """Run the scenario. If it ends with a job that needs a successor, check that one too."""
    try:
        has_bug, summary = scenario(environment)
    except RepairRefusedError as refusal:
        return continue_as_new_job(environment, refusal.args[0])
    for cluster in [] if has_bug else environment.clusters:
        if "--from counts" in str(cluster.get_status("counts").get("failures")):
            return continue_as_new_job(environment, cluster)
    return has_bug, summary


def run_scenario(scenario):
    """Run scenario(environment), which returns (has_bug, summary), and exit with 1, 0 or 2."""
    environment = Environment(pathlib.Path(tempfile.mkdtemp(prefix="braid-")).resolve())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, summary = run_and_continue(scenario, environment)
        exit_code, summary = int(bool(has_bug)), ("BUG: " if has_bug else "OK: ") + summary
    except Exception as error:
        traceback.print_exc()
        exit_code, summary = 2, f"HARNESS ERROR: {error!r}"
    finally:
        for cluster in environment.clusters:
            cluster.stop_nodes(signal.SIGKILL)
        if environment.kafka:
            environment.kafka.stop_broker()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in environment.directory.glob("*/*.log"):
                shutil.copy(path, f"{log_directory}/{path.parent.name}-{path.name}")
        shutil.rmtree(environment.directory, ignore_errors=True)
    print(summary, flush=True)
    os._exit(exit_code)
