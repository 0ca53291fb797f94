"""The processes that stay on a machine from `start` to `stop`."""

import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from scale_runs import machine_sampler, thread_sampler
from scale_runs.inventory import Machine, format_node_id
from scale_runs.options import Options
from scale_runs.thread_report import write_thread_report

BIN_DIRECTORY = Path(__file__).resolve().parents[2] / "bin"
BROKER_PORT = 9092
HEAP_PERCENT = 60
STORAGE_URI = "s3://braid/cluster"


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
        self.store_address = f"{options.inventory.list_hosts('store')[0]}:{options.first_port - 1}"

    def format_url(self, host: str) -> str:
        """Returns the URL of the first node of `host`."""
        return f"{'https' if self.has_tls else 'http'}://{host}:{self.options.first_port}"

    def get_store_variables(self) -> dict[str, str]:
        return {
            "AWS_ENDPOINT_URL": f"http://{self.store_address}",
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def format_addresses(self, role: str, port: int) -> str:
        return ",".join(f"{host}:{port}" for host in self.options.inventory.list_hosts(role))

    def start_services(self) -> None:
        # The last argument only identifies the process for signal_services.
        command = [sys.executable, machine_sampler.__file__, f"{self.data_directory}/"]
        self.start_process(f"machine-{self.options.host}", command, {})
        for machine in self.options.inventory.select_machines(self.options.host):
            match machine.role:
                case "broker":
                    self.start_broker()
                case "store":
                    self.start_store()
                case "coordinator" | "worker":
                    for index in range(machine.worker_count):
                        self.start_node(machine, index)
                    self.start_thread_sampler(machine)
                case "driver" | "recorder" | "producer" if self.has_tls:
                    command = [str(BIN_DIRECTORY / "braid"), "ca-certificate"]
                    self.certificate_file.write_bytes(subprocess.check_output(command))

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

    def report_threads(self) -> None:
        """Writes the CPU time of this machine's nodes during the load, by thread."""
        options = self.options
        if self.thread_samples_file.exists():
            start, end = options.start_at, options.start_at + options.get_load_seconds()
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
        with open(log_file or self.options.output_directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen(
                command,
                env=os.environ | variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self.data_directory / f"{name}.pid").write_text(str(process.pid))

    def start_broker(self) -> None:
        command = ["java", "-cp", f"{BIN_DIRECTORY.parent}/lib/*"]
        command += ["dev.braid.localkafka.StartBroker", str(self.data_directory / "kafka")]
        command += [self.options.host, ",".join(self.options.inventory.list_hosts("broker"))]
        subprocess.run(command, check=True)

    def start_store(self) -> None:
        directory = self.data_directory / "minio"
        (directory / "braid").mkdir(parents=True, exist_ok=True)
        variables = {
            "MINIO_FS_OSYNC": "on",
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_SCANNER_SPEED": "slowest",
            "MINIO_ROOT_USER": os.environ["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": os.environ["AWS_SECRET_ACCESS_KEY"],
        }
        command = [self.options.minio, "server", "--address", self.store_address, str(directory)]
        self.start_process("minio", command, variables)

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
        variables = self.get_store_variables() | {"BRAID_JAVA_OPTIONS": " ".join(java_options)}
        coordinators = self.format_addresses("coordinator", self.options.first_port + 1)
        command = [str(BIN_DIRECTORY / "braid"), machine.role, "--id", node_id]
        command += ["--coordinators", coordinators, "--storage", STORAGE_URI]
        command += ["--data-directory", str(self.data_directory / node_id)]
        command += ["--listen", address, "--advertise", address]
        command += ["--http-listen", http_address, "--http-advertise", http_address]
        if machine.role == "worker":
            command += ["--rack", machine.rack]
        self.start_process(node_id, command, variables)
