"""Starts Kafka brokers and a Braid cluster in a temporary directory, and checks result topics."""
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request

BRAID = os.environ["BRAID"]
CLASS_PATH = os.path.join(os.path.dirname(os.path.realpath(BRAID)), "..", "lib", "*")
LIBRARY_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
START_TIME = time.time()


def log(*values):
    print(f"[{time.time() - START_TIME:6.1f}]", *values, flush=True)


def wait_until(predicate, timeout, interval=0.25):
    """Returns the first true value of predicate, or its last value after timeout seconds."""
    deadline = time.time() + timeout
    while not (value := predicate()) and time.time() < deadline:
        time.sleep(interval)
    return value


def encode_value(value):
    if value is None:
        return None
    if not isinstance(value, (bytes, str)):
        value = json.dumps(value, ensure_ascii=False)
    return (value.encode() if isinstance(value, str) else value).decode("latin-1")


class KafkaClient:
    def __init__(self, servers):
        self.lock = threading.Lock()
        self.process = subprocess.Popen(
            [
                "java",
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Dorg.slf4j.simpleLogger.log.org.apache.kafka=off",
                "-cp",
                CLASS_PATH,
                os.path.join(LIBRARY_DIRECTORY, "KafkaTool.java"),
                servers,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            encoding="utf-8",
        )
        self.call("open_producer")

    def call(self, operation, **arguments):
        with self.lock:
            self.process.stdin.write(json.dumps({"operation": operation, **arguments}) + "\n")
            self.process.stdin.flush()
            reply = json.loads(self.process.stdout.readline())
        if "error" in reply:
            raise RuntimeError(f"Kafka operation {operation} failed: {reply['error']}")
        return reply["result"]

    def send_values(self, topic, values, producer="default", **fields):
        self.call(
            "send_records",
            topic=topic,
            producer=producer,
            records=[{"value": encode_value(value), **fields} for value in values],
        )

    def read_last_rows(self, topic):
        """Returns the last row of each key, and the rows whose version did not increase."""
        rows, violations = self.call("read_last_rows", topic=topic)
        return {
            key.encode("latin-1").decode("utf-8", "surrogateescape"): row
            for key, row in rows.items()
        }, violations


class Environment:
    def __init__(self):
        self.directory = tempfile.mkdtemp(prefix="braid-check-")
        self.cluster_directory = os.path.join(self.directory, "cluster")
        self.variables = {**os.environ, "XDG_STATE_HOME": self.directory}
        self.brokers, self.kafka, self.url = {}, None, None

    def start_kafka(self, broker_count=1, settings=None):
        self.servers = ",".join(f"127.0.0.{index + 1}:9092" for index in range(broker_count))
        formatters = []
        for index in range(broker_count):
            listeners = (
                f"PLAINTEXT://127.0.0.{index + 1}:9092,CONTROLLER://127.0.0.{index + 1}:9093"
            )
            properties = {
                "process.roles": "broker,controller",
                "node.id": index,
                "controller.listener.names": "CONTROLLER",
                "controller.quorum.voters": ",".join(
                    f"{node}@127.0.0.{node + 1}:9093" for node in range(broker_count)
                ),
                "listeners": listeners,
                "advertised.listeners": listeners,
                "log.dirs": f"{self.directory}/kafka-{index}",
                "auto.create.topics.enable": "false",
                "default.replication.factor": broker_count,
                "offsets.topic.replication.factor": broker_count,
                "transaction.state.log.replication.factor": broker_count,
                "min.insync.replicas": broker_count // 2 + 1,
                "transaction.state.log.min.isr": broker_count // 2 + 1,
                "offsets.topic.num.partitions": 1,
                "transaction.state.log.num.partitions": broker_count,
                "log.cleaner.dedupe.buffer.size": 16 << 20,
                **(settings or {}),
            }
            with open(f"{self.directory}/kafka-{index}.properties", "w") as file:
                file.writelines(f"{name}={value}\n" for name, value in properties.items())
            formatters.append(
                subprocess.Popen(
                    [
                        "java",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        CLASS_PATH,
                        "kafka.tools.StorageTool",
                        "format",
                        "-t",
                        "MkU3OEVBNTcwNTJENDM2Qg",
                        "-c",
                        file.name,
                    ],
                    stdout=subprocess.DEVNULL,
                )
            )
        for index, formatter in enumerate(formatters):
            if formatter.wait() != 0:
                raise RuntimeError(f"Formatting the storage of broker {index} failed")
            self.start_broker(index)
        self.kafka = KafkaClient(self.servers)

    def start_broker(self, index=0):
        self.brokers[index] = subprocess.Popen(
            [
                "java",
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                CLASS_PATH,
                "kafka.Kafka",
                f"{self.directory}/kafka-{index}.properties",
            ],
            stdout=open(f"{self.directory}/kafka-{index}.log", "a"),
            stderr=subprocess.STDOUT,
        )

    def start_foreign_broker(self, host):
        """Starts the only broker of a second Kafka cluster, with the settings of broker 0."""
        with open(f"{self.directory}/kafka-0.properties") as source, open(
            f"{self.directory}/kafka-foreign.properties", "w"
        ) as file:
            file.write(source.read().replace("127.0.0.1", host).replace("kafka-0", "kafka-foreign"))
        subprocess.run(
            [
                "java",
                "-cp",
                CLASS_PATH,
                "kafka.tools.StorageTool",
                "format",
                "-t",
                "QkU3OEVBNTcwNTJENDM2Qg",
                "-c",
                file.name,
            ],
            stdout=subprocess.DEVNULL,
            check=True,
        )
        self.start_broker("foreign")

        def is_listening():
            with socket.socket() as connection:
                return connection.connect_ex((host, 9092)) == 0

        if not wait_until(is_listening, 60):
            raise RuntimeError(f"The broker at {host} did not start")

    def stop_broker(self, index=0, signal_number=signal.SIGTERM):
        self.brokers[index].send_signal(signal_number)
        self.brokers[index].wait()

    def start_cluster(self, *options, workers=1, coordinators=1):
        self.run_braid(
            "cluster",
            "up",
            "--dir",
            self.cluster_directory,
            "--kafka",
            self.servers,
            "--workers",
            workers,
            "--coordinators",
            coordinators,
            "--worker-memory",
            "512m",
            "--worker-threads",
            1,
            *options,
        )
        self.url = self.get_node("worker-0")["url"]

    def list_nodes(self):
        with open(os.path.join(self.cluster_directory, "cluster.json")) as file:
            return json.load(file)["nodes"]

    def get_node(self, node_id):
        return next(node for node in self.list_nodes() if node["id"] == node_id)

    def is_running(self, node):
        try:
            with open(f"/proc/{node['pid']}/cmdline") as file:
                return self.directory in file.read()
        except OSError:
            return False

    def run_braid(self, *arguments, check=True, variables=None, timeout=180):
        arguments = [str(argument) for argument in arguments]
        if arguments[0] not in ("cluster", "run", "load"):
            arguments[1:1] = ["--url", self.url]
        result = subprocess.run(
            [BRAID, *(argument.encode() for argument in arguments)],
            env=variables or self.variables,
            capture_output=True,
            encoding="utf-8",
            errors="replace",
            timeout=timeout,
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"braid {arguments} exited with {result.returncode}: {result.stderr[-2000:]}"
            )
        return result

    def submit_job(self, name, sql, *options, parallelism=1, **keywords):
        path = os.path.join(self.directory, name + ".sql")
        with open(path, "w", encoding="utf-8") as file:
            file.write(sql)
        return self.run_braid(
            "submit",
            path,
            "--set",
            "kafka=" + self.servers,
            "--parallelism",
            parallelism,
            "--timeout",
            "60s",
            *options,
            **keywords,
        )

    def send_request(self, path, body=None, method=None):
        """Returns the HTTP status, which is 0 without a reply, and the parsed body."""
        data = None if body is None else json.dumps(body).encode()
        try:
            with OPENER.open(
                urllib.request.Request(self.url + path, data, method=method), timeout=40
            ) as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": str(error)}

    def get_status(self, job):
        return self.send_request(f"/v1/jobs/{job}")[1]

    def get_row(self, job, view, key):
        """Returns the row, or a dictionary with only the status of the read."""
        status, body = self.send_request(f"/v1/jobs/{job}/views/{view}/batch-get", {"keys": [key]})
        result = body["results"][0] if status == 200 else {"status": status}
        return result.get("row", {"status": result["status"]})

    def close(self):
        if os.path.exists(os.path.join(self.cluster_directory, "cluster.json")):
            for node in filter(self.is_running, self.list_nodes()):
                os.kill(node["pid"], signal.SIGKILL)
        for process in [*self.brokers.values(), *([self.kafka.process] if self.kafka else [])]:
            process.kill()
            process.wait()
        if os.environ.get("KEEP_DIRECTORY"):
            log("Kept", self.directory)
        else:
            time.sleep(0.5)
            shutil.rmtree(self.directory, ignore_errors=True)


def run_check(check):
    """Calls check(environment, is_control), which returns whether the bug shows and a summary, and exits."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    environment = Environment()
    try:
        has_bug, summary = check(environment, "--control" in sys.argv)
        exit_code, summary = int(has_bug), ("BUG: " if has_bug else "OK: ") + summary
    except Exception as error:
        traceback.print_exc()
        exit_code, summary = 2, f"HARNESS ERROR: {error!r}"
    finally:
        environment.close()
    print(summary, flush=True)
    sys.exit(exit_code)
