"""Starts Kafka, MinIO and Braid nodes as separate processes, and injects faults into them.

The caller must be root in a private network namespace. Each process gets its own group id, by which nft rules
identify the sender of a packet on loopback.
"""
import collections
import http.client
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

BRAID = os.environ["BRAID"]
CLASS_PATH = str(pathlib.Path(BRAID).resolve().parent.parent / "lib" / "*")
LIBRARY_DIRECTORY = pathlib.Path(__file__).resolve().parent
TOOL_JVM = [
    "java",
    "-XX:+UseSerialGC",
    "-XX:-UsePerfData",
    "-XX:TieredStopAtLevel=1",
    "-Xmx600m",
    "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
    "-cp",
    CLASS_PATH,
]


def send_request(port, method, path, body=None, timeout=10):
    """Return (status, decoded JSON). The status is 0 if the node did not answer."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(
            method, path, body and json.dumps(body), {"Content-Type": "application/json"}
        )
        response = connection.getresponse()
        data = response.read()
        try:
            return response.status, json.loads(data or "null")
        except ValueError:
            return response.status, data.decode(errors="replace")
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": type(error).__name__}
    finally:
        connection.close()


def wait_until(condition, timeout, interval=0.2):
    deadline = time.time() + timeout
    while not (value := condition()) and time.time() < deadline:
        time.sleep(interval)
    return value


class Cluster:
    def __init__(
        self,
        directory,
        worker_count=2,
        rack_count=2,
        broker_count=1,
        uses_minio=False,
        worker_memory="512m",
        coordinator_options=(),
        coordinator_count=1,
        thread_count=1,
    ):
        self.directory, self.processes, self.cuts, self.lock = (
            pathlib.Path(directory),
            {},
            {},
            threading.Lock(),
        )
        self.workers = [f"w{index}" for index in range(worker_count)]
        self.coordinators = [f"c{index}" for index in range(coordinator_count)]
        self.brokers = [f"k{index}" for index in range(broker_count)]
        self.stores = ["s0"] if uses_minio else []
        self.nodes = self.coordinators + self.workers
        self.rack_count, self.worker_memory, self.thread_count = (
            rack_count,
            worker_memory,
            thread_count,
        )
        self.coordinator_options = list(coordinator_options)
        # By node: "id", "coordinators", "storage", "clock_offset" (for faketime), "storage_mount" (a
        # directory that hides the store).
        self.overrides = collections.defaultdict(dict)
        self.bootstrap = ",".join(f"127.0.0.1:{self.get_port(broker)}" for broker in self.brokers)
        (self.directory / "logs").mkdir(parents=True, exist_ok=True)

    @staticmethod
    def get_port(node):
        """The node's first port, which is also its group id. The next port serves HTTP, or Kafka's controller."""
        return {"w": 11000, "c": 12000, "k": 13000, "s": 14000}[node[0]] + 10 * int(node[1:])

    def get_rack(self, worker):
        return f"rack-{int(worker[1:]) % self.rack_count}"

    def build_broker_command(self, node):
        port, data, count = self.get_port(node), self.directory / node, len(self.brokers)
        configuration = self.directory / f"{node}.properties"
        if not configuration.exists():
            voters = ",".join(
                f"{broker[1:]}@127.0.0.1:{self.get_port(broker) + 1}" for broker in self.brokers
            )
            configuration.write_text(
                f"""process.roles=broker,controller
node.id={node[1:]}
controller.quorum.voters={voters}
listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{port + 1}
advertised.listeners=PLAINTEXT://127.0.0.1:{port}
controller.listener.names=CONTROLLER
log.dirs={data}
auto.create.topics.enable=false
default.replication.factor={count}
min.insync.replicas={min(count, 2)}
offsets.topic.replication.factor={count}
offsets.topic.num.partitions=3
transaction.state.log.replication.factor={count}
transaction.state.log.min.isr={min(count, 2)}
transaction.state.log.num.partitions=6
log.cleaner.dedupe.buffer.size=16777216
log.retention.check.interval.ms=1000
log.initial.task.delay.ms=1000
"""
            )
            subprocess.run(
                TOOL_JVM
                + [
                    "-XX:TieredStopAtLevel=1",
                    "kafka.tools.StorageTool",
                    "format",
                    "-t",
                    "q1Sh-9_ISia_zwGINzRvyQ",
                    "-c",
                    configuration,
                ],
                check=True,
                capture_output=True,
            )
        return [
            "java",
            "-Xmx512m",
            "-XX:-UsePerfData",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
            "-Dorg.slf4j.simpleLogger.showDateTime=true",
            "-cp",
            CLASS_PATH,
            "kafka.Kafka",
            configuration,
        ]

    def start_node(self, node):
        port, data = self.get_port(node), self.directory / node
        environment = {
            name: value for name, value in os.environ.items() if not name.startswith("BRAID")
        } | {
            "XDG_STATE_HOME": str(self.directory / "state"),
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "history",
            "AWS_SECRET_ACCESS_KEY": "history-secret",
            "AWS_ENDPOINT_URL": "http://127.0.0.1:14000",
            "MINIO_ROOT_USER": "history",
            "MINIO_ROOT_PASSWORD": "history-secret",
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
        }
        if node[0] == "k":
            command = self.build_broker_command(node)
        elif node[0] == "s":
            (data / "braid").mkdir(parents=True, exist_ok=True)
            command = [
                "minio",
                "server",
                data,
                "--address",
                f"127.0.0.1:{port}",
                "--quiet",
                "--certs-dir",
                self.directory / "certificates",
            ]
        else:
            (self.directory / "storage").mkdir(exist_ok=True)
            is_worker, overrides = node[0] == "w", self.overrides[node]
            environment["BRAID_JAVA_OPTIONS"] = f"-Xmx{self.worker_memory if is_worker else '256m'}"
            command = [
                BRAID,
                "worker" if is_worker else "coordinator",
                "--id",
                overrides.get("id", node),
                "--data-directory",
                data,
                "--coordinators",
                ",".join(
                    f"127.0.0.1:{self.get_port(each)}"
                    for each in overrides.get("coordinators", self.coordinators)
                ),
                "--storage",
                overrides.get(
                    "storage",
                    "s3://braid/history" if self.stores else f"file://{self.directory}/storage",
                ),
                "--listen",
                f"127.0.0.1:{port}",
                "--http-listen",
                f"127.0.0.1:{port + 1}",
            ]
            command += (
                ["--rack", self.get_rack(node), "--threads", str(self.thread_count)]
                if is_worker
                else self.coordinator_options
            )
            if overrides.get("clock_offset"):
                # The faketime command forks, so its library is preloaded directly, and signals reach the node.
                library = subprocess.run(
                    ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"],
                    capture_output=True,
                    text=True,
                    check=True,
                ).stdout.strip()
                environment |= {
                    "LD_PRELOAD": library,
                    "FAKETIME": overrides["clock_offset"],
                    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                }
            if overrides.get("storage_mount"):
                command = [
                    "unshare",
                    "--mount",
                    "sh",
                    "-c",
                    'mount --bind "$1" "$2" && shift 2 && exec "$@"',
                    "sh",
                    overrides["storage_mount"],
                    self.directory / "storage",
                    *command,
                ]
        with open(self.directory / "logs" / f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                command,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                group=port,
            )

    def start_all(self):
        threads = [
            threading.Thread(target=self.start_node, args=[node])
            for node in self.stores + self.brokers
        ]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        self.start_client()
        self.start_nodes(self.nodes)

    def is_ready(self, node):
        return self.call_node(node, "GET", "/readyz", timeout=1)[0] == 200

    def stop_all(self):
        for process in list(self.processes.values()):
            process.kill()
        for process in list(self.processes.values()):
            process.wait()

    def signal_node(self, node, signal_number):
        self.processes[node].send_signal(signal_number)
        if signal_number == signal.SIGKILL:
            self.processes[node].wait()

    def call_node(self, node, method, path, body=None, timeout=10):
        return send_request(self.get_port(node) + 1, method, path, body, timeout)

    def get_json(self, path, timeout=15):
        def try_request():
            status, reply = self.call_node(random.choice(self.nodes), "GET", path, timeout=2)
            return status == 200 and reply

        return wait_until(try_request, timeout, 0.05) or {}

    def get_tasks(self, job):
        return {
            task["id"]: task for task in self.get_json(f"/v1/jobs/{job}/tasks").get("tasks", [])
        }

    def wait_until_running(self, job, timeout=60):
        return wait_until(
            lambda: self.get_json(f"/v1/jobs/{job}").get("state") == "running", timeout
        )

    def submit_job(self, job, sql, parallelism=4):
        body = {
            "name": job,
            "sql": sql,
            "parallelism": parallelism,
            "parameters": {"kafka": self.bootstrap},
        }
        for _ in range(5):
            status, reply = self.call_node("c0", "POST", "/v1/jobs", body, 60)
            if status != 503:
                break
            time.sleep(1)
        if status != 201 or not self.wait_until_running(job, 90):
            raise RuntimeError(f"job {job} did not start: {status} {reply}")

    def set_cut(self, name, pairs, action="drop"):
        """Apply `action` to the packets of each (sender, receiver) in `pairs`. An empty list ends the cut
        `name`."""
        with self.lock:
            self.cuts[name] = [
                (sender, receiver, action) for sender, receiver in pairs if sender != receiver
            ]
            rules = [
                f"ct state new meta skgid {self.get_port(node)} ct mark set {self.get_port(node)}"
                for node in {
                    node for cut in self.cuts.values() for rule in cut for node in rule[:2]
                }
                | set(self.nodes + self.brokers)
            ]
            for sender, receiver, verdict in sum(self.cuts.values(), []):
                source, target = self.get_port(sender), self.get_port(receiver)
                rules.append(f"ct mark {source} tcp dport {target}-{target + 1} {verdict}")
                rules.append(f"ct mark {target} tcp sport {source}-{source + 1} {verdict}")
            marks = [rule for rule in rules if rule.startswith("ct state")]
            script = (
                "table ip history\ndelete table ip history\ntable ip history {\nchain marks { type"
                " filter hook output priority 0;\n"
                + "\n".join(marks)
                + "\n}\nchain cuts { type filter hook input priority 0;\n"
                + "\n".join(rules[len(marks) :])
                + "\n}\n}\n"
            )
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def start_nodes(self, nodes):
        for node in nodes:
            self.start_node(node)
        if not wait_until(
            lambda: all(self.is_ready(node) for node in nodes if node[0] in "cw"), 90
        ):
            raise RuntimeError(f"nodes {nodes} were not ready within 90 s")

    def fence_coordinators(self, node):
        """Tell the cluster of node that the coordinators which it has replaced have ended."""
        if not wait_until(lambda: self.call_node(node, "POST", "/v1/cluster/fence")[0] == 200, 30):
            raise RuntimeError(f"{node} did not accept the fence within 30 s")

    def stop_nodes(self, nodes, signal_number=signal.SIGKILL):
        """Return the exit codes."""
        for node in nodes:
            self.processes[node].send_signal(signal_number)
        return [self.processes[node].wait(60) for node in nodes]

    def start_client(self):
        """Start KafkaTool.java, which takes commands through send_command."""
        with open(self.directory / "logs" / "client.log", "a") as log:
            self.processes["client"] = subprocess.Popen(
                TOOL_JVM + [LIBRARY_DIRECTORY / "KafkaTool.java", self.bootstrap],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )
        self.client_lock = threading.Lock()

    def send_command(self, *words):
        with self.client_lock:
            client = self.processes["client"]
            print(*words, sep="\t", file=client.stdin, flush=True)
            if not (reply := client.stdout.readline().strip()).startswith("ok"):
                raise RuntimeError(f"client command '{words[0]}' failed: {reply}")
            return reply[3:]


def run_reproduction(reproduce, uses_cuts=False, **cluster_options):
    """Run reproduce(cluster, is_control), which returns (has_bug, summary), and exit with 1, 0, or 2 for a
    harness error."""
    directory = tempfile.mkdtemp(prefix="braid-known-")
    cluster = Cluster(directory, **cluster_options)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        if uses_cuts:
            cluster.set_cut("none", [])
        has_bug, summary = reproduce(cluster, "--control" in sys.argv)
        exit_code, summary = int(bool(has_bug)), f"{'BUG' if has_bug else 'OK'}: {summary}"
    except Exception as error:
        traceback.print_exc()
        exit_code, summary = 2, f"HARNESS ERROR: {error!r}"
    finally:
        cluster.stop_all()
        if cluster.cuts:
            subprocess.run(["nft", "delete", "table", "ip", "history"])
        if "--keep" in sys.argv:
            print(f"kept {directory}")
        else:
            shutil.rmtree(directory, ignore_errors=True)
    print(summary, flush=True)
    os._exit(exit_code)
