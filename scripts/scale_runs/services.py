"""The processes that stay on a machine from `start` to `stop`."""

import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from scale_runs import machine_sampler, thread_sampler
from scale_runs.inventory import Machine, format_node_id
from scale_runs.options import Options
from scale_runs.store import BUCKET, Store
from scale_runs.thread_report import write_thread_report

BIN_DIRECTORY = Path(__file__).resolve().parents[2] / "bin"
BROKER_PORT = 9092
HEAP_PERCENT = 60
STORAGE_URI = f"s3://{BUCKET}/cluster"
EXIT_POLL_SECONDS = 0.1


def has_open_files(pid: int) -> bool:
    """A killed process loses its command line before its last thread releases its ports."""
    with suppress(FileNotFoundError, ProcessLookupError):
        threads = os.listdir(f"/proc/{pid}/task")
        return len(threads) > 1 or bool(os.listdir(f"/proc/{pid}/fd"))
    return False


class Services:
    """The services of the machine `options.host`."""

    def __init__(self, options: Options) -> None:
        self.options = options
        self.data_directory = options.data_directory.resolve() / options.host
        self.data_directory.mkdir(parents=True, exist_ok=True)
        options.output_directory.mkdir(parents=True, exist_ok=True)
        self.has_tls = "BRAID_CLUSTER_SECRET" in os.environ
        self.certificate_file = self.data_directory / "ca.pem"
        self.thread_samples_file = self.data_directory / "threads.log"
        self.store = Store(options)

    def format_url(self, host: str) -> str:
        """Returns the URL of the first node of `host`."""
        return f"{'https' if self.has_tls else 'http'}://{host}:{self.options.first_port}"

    def format_addresses(self, role: str, port: int) -> str:
        return ",".join(f"{host}:{port}" for host in self.options.inventory.list_hosts(role))

    def start_services(self) -> None:
        # The last argument only identifies the process for signal_services.
        command = [sys.executable, machine_sampler.__file__, f"{self.data_directory}/"]
        self.start_process(f"machine-{self.options.host}", command, {})
        if self.store.has_router:
            self.start_store_router()
        machines = self.options.inventory.select_machines(self.options.host)
        for machine in sorted(machines, key=lambda machine: machine.role != "store"):
            match machine.role:
                case "broker":
                    self.start_broker()
                case "store":
                    self.start_store()
                case "coordinator" | "worker":
                    if machine.role == "coordinator":
                        self.store.create_bucket()
                    for index in range(machine.worker_count):
                        self.start_node(machine, index)
                    self.start_thread_sampler(machine)
                case "driver" | "recorder" | "producer" if self.has_tls:
                    command = [str(BIN_DIRECTORY / "braid"), "ca-certificate"]
                    self.certificate_file.write_bytes(subprocess.check_output(command))

    def replace_services(self) -> None:
        """Kills what still runs, and starts it again. Nodes get empty data directories."""
        pids = self.list_running_pids()
        self.signal_services(signal.SIGKILL)
        while any(map(has_open_files, pids)):
            time.sleep(EXIT_POLL_SECONDS)
        for machine in self.options.inventory.select_machines(self.options.host):
            for index in range(machine.worker_count):
                directory = self.data_directory / format_node_id(machine.host, index)
                shutil.rmtree(directory, ignore_errors=True)
        self.start_services()

    def list_running_pids(self) -> list[int]:
        """Returns each recorded process whose arguments still name the data directory."""
        directory = self.data_directory
        pids = []
        for pid_file in [*directory.glob("*.pid"), *directory.glob("kafka/broker.pid")]:
            pid = int(pid_file.read_text().split()[0])
            with suppress(FileNotFoundError, ProcessLookupError):
                if os.fsencode(directory) + b"/" in Path(f"/proc/{pid}/cmdline").read_bytes():
                    pids.append(pid)
        return pids

    def signal_services(self, signal_number: int) -> None:
        for pid in self.list_running_pids():
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def report_threads(self, start: int) -> None:
        """Writes the CPU time of this machine's nodes during the load, by thread."""
        options = self.options
        if self.thread_samples_file.exists():
            end = start + options.get_load_seconds()
            report_file = options.output_directory / f"{options.name}-threads-{options.host}.log"
            with open(report_file, "w") as output:
                pids = self.list_running_pids()
                write_thread_report(self.thread_samples_file, start, end, pids, output)

    def start_thread_sampler(self, machine: Machine) -> None:
        node_ids = [format_node_id(machine.host, index) for index in range(machine.worker_count)]
        pid_files = [str(self.data_directory / f"{node_id}.pid") for node_id in node_ids]
        command = [sys.executable, thread_sampler.__file__, *pid_files]
        self.start_process("threads", command, {}, self.thread_samples_file)

    def start_process(
        self, name: str, command: list[str], variables: dict[str, str], log_file: Path | None = None
    ) -> None:
        """Starts `command`, unless the process `name` still runs."""
        pid_file = self.data_directory / f"{name}.pid"
        if pid_file.exists() and int(pid_file.read_text()) in self.list_running_pids():
            return
        with open(log_file or self.options.output_directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen(
                command,
                env=os.environ | variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        pid_file.write_text(str(process.pid))

    def start_broker(self) -> None:
        command = ["java", "-cp", f"{BIN_DIRECTORY.parent}/lib/*"]
        command += ["dev.braid.localkafka.StartBroker", str(self.data_directory / "kafka")]
        command += [self.options.host, ",".join(self.options.inventory.list_hosts("broker"))]
        subprocess.run(command + self.options.broker_setting, check=True)

    def start_store(self) -> None:
        self.store.get_directory(self.options.host).mkdir(exist_ok=True)
        command, variables = self.store.build_server_command(), self.store.get_server_variables()
        self.start_process(f"minio-{self.options.host}", command, variables)

    def start_store_router(self) -> None:
        path = self.data_directory / "haproxy.cfg"
        self.store.write_router_configuration(path)
        command = [self.options.haproxy, "-f", str(path)]
        self.start_process(f"router-{self.options.host}", command, {})

    def start_node(self, machine: Machine, index: int) -> None:
        """Starts one of the machine's nodes, which share its cores and memory equally."""
        node_id = format_node_id(machine.host, index)
        http_port = self.options.first_port + 2 * index
        http_address, address = f"{machine.host}:{http_port}", f"{machine.host}:{http_port + 1}"
        core_count = max(1, len(os.sched_getaffinity(0)) // machine.worker_count)
        java_options = [
            f"-XX:ActiveProcessorCount={core_count}",
            f"-XX:MaxRAMPercentage={HEAP_PERCENT / machine.worker_count:.1f}",
            os.environ.get("BRAID_JAVA_OPTIONS", ""),
        ]
        variables = self.store.get_client_variables()
        variables["BRAID_JAVA_OPTIONS"] = " ".join(java_options)
        coordinators = self.format_addresses("coordinator", self.options.first_port + 1)
        command = [str(BIN_DIRECTORY / "braid"), machine.role, "--id", node_id]
        command += ["--coordinators", coordinators, "--storage", STORAGE_URI]
        command += ["--data-directory", str(self.data_directory / node_id)]
        command += ["--listen", address, "--advertise", address]
        command += ["--http-listen", http_address, "--http-advertise", http_address]
        if machine.role == "worker":
            command += ["--rack", machine.rack]
        self.start_process(node_id, command, variables)
