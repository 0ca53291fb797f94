"""The programs that load, measure and check a started cluster, and the injection of faults."""

import json
import os
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from scale_runs.faults import PROCESS_SIGNALS, TASK_HOLD_SECONDS, Fault
from scale_runs.inventory import format_node_id
from scale_runs.options import Options
from scale_runs.services import BIN_DIRECTORY, BROKER_PORT, STORAGE_URI, Services

# The recorder stores every reply of each of its readers.
RECORDER_READER_COUNT = 4
# Only P3 or P4 is violated. Every other failure takes precedence.
TIMING_EXIT_CODE = 3
RECORDER_LEAD_SECONDS = 15


class Clients:
    """The clients of the machine `options.host`. Methods that run one return its exit code."""

    def __init__(self, options: Options, services: Services, start_at: int) -> None:
        self.options = options
        self.start_at = start_at
        self.inventory = options.inventory
        self.services = services
        self.kafka = services.format_addresses("broker", BROKER_PORT)
        coordinators = self.inventory.list_hosts("coordinator")
        self.coordinator_urls = ",".join(map(services.format_url, coordinators))

    def with_start_time(self, start_at: int) -> "Clients":
        return Clients(self.options, self.services, start_at)

    def run_action(self, action: str) -> int:
        """Runs this machine's parts of the action at once, and returns the worst exit code."""
        parts = self.list_parts(action)
        with ThreadPoolExecutor(max_workers=max(1, len(parts))) as executor:
            futures = [executor.submit(part) for part in parts]
            exit_codes = [abs(future.result()) for future in futures]
        return max(set(exit_codes) - {0, TIMING_EXIT_CODE} or exit_codes, default=0)

    def list_parts(self, action: str) -> list[Callable[[], int]]:
        host = self.options.host
        job, load = self.format_job_arguments(), self.format_load_arguments()
        parts: list[Callable[[], int]] = []
        for role in self.inventory.list_roles(host):
            match role, action:
                case "driver", "submit" if self.options.state_mb is not None:
                    parts.append(self.submit_seeded_job)
                case "driver", "submit" | "delete":
                    parts.append(partial(self.run_scale_command, action, job))
                case "driver", "drain":
                    parts.append(partial(self.run_scale_command, action, job + load))
                case "driver", "run":
                    parts.append(self.measure_job)
                case "producer", "run" | "produce":
                    parts.append(self.produce_load)
                case "verifier", "run":
                    parts.append(self.verify_topics)
                case "recorder", "run":
                    parts.append(self.record_history)
        if action == "submit" and host in self.list_seeder_hosts():
            parts.append(self.seed_state)
        for fault in self.options.faults if action == "run" else []:
            if fault.kind in PROCESS_SIGNALS and host in self.list_target_hosts([fault]):
                parts.append(partial(self.inject_fault, fault))
        return parts

    def list_target_hosts(self, faults: list[Fault]) -> set[str]:
        targets = [self.inventory.select_machines(fault.target) for fault in faults]
        return {machine.host for machines in targets for machine in machines}

    def list_reader_hosts(self) -> list[str]:
        """Returns the workers that clients read through: the last ones that no fault hits."""
        targets = self.list_target_hosts(self.options.faults)
        workers = self.inventory.list_hosts("worker")
        return [host for host in workers if host not in targets][-self.options.readers :]

    def format_job_arguments(self, timeout: str | None = None) -> list[str]:
        arguments = ["--coordinators", self.coordinator_urls, "--job", self.options.name]
        arguments += [f"--workers={self.inventory.count_workers()}"]
        arguments += [f"--timeout={timeout or self.options.timeout}"]
        if self.options.parallelism is not None:
            arguments += [f"--parallelism={self.options.parallelism}"]
        return arguments

    def format_load_arguments(self) -> list[str]:
        arguments = ["--load", self.options.load, f"--start-at={self.start_at}"]
        if self.options.sellers is not None:
            arguments += [f"--sellers={self.options.sellers}"]
        if self.options.state_mb is not None:
            arguments += [f"--state-mb={self.options.state_mb}"]
            arguments += [f"--owners={self.options.parallelism}"]
            arguments += [f"--seeded-rate={self.options.seeded_rate}"]
        return arguments

    def run_program(
        self, program: str, subcommand: str, arguments: list[str], is_background: bool = False
    ) -> int:
        """With `is_background`, the program leaves the cores and most memory to the workers."""
        variables = self.services.store.get_client_variables()
        if self.services.has_tls:
            variables["BRAID_CA_FILE"] = str(self.services.certificate_file)
            variables["BRAID_TOKEN"] = os.environ["BRAID_ADMIN_TOKEN"]
        command = [str(BIN_DIRECTORY / program), subcommand, *arguments]
        if is_background:
            command = ["nice", "-n", "19", *command]
            variables["BRAID_JAVA_OPTIONS"] = f"-Xmx2g {os.environ.get('BRAID_JAVA_OPTIONS', '')}"
        log_name = f"{self.options.name}-{subcommand}-{self.options.host}.log"
        with open(self.options.output_directory / log_name, "ab") as log:
            return subprocess.call(command, env=os.environ | variables, stdout=log, stderr=log)

    def run_scale_command(self, subcommand: str, arguments: list[str]) -> int:
        options = self.options
        topic = ["--kafka", self.kafka, "--topic", options.topic or f"{options.name}-events"]
        topic += [f"--partitions={options.partitions}"]
        return self.run_program("braid-scale", subcommand, topic + arguments)

    def sleep_until(self, second: int) -> None:
        time.sleep(max(0, self.start_at + second - time.time()))

    def produce_load(self) -> int:
        hosts = self.inventory.list_hosts("producer")
        share = [f"--producer={hosts.index(self.options.host)}", f"--producers={len(hosts)}"]
        return self.run_scale_command("produce", self.format_load_arguments() + share)

    def verify_topics(self) -> int:
        hosts = self.inventory.list_hosts("verifier")
        arguments = ["--job", self.options.name, f"--timeout={self.options.timeout}"]
        arguments += [f"--verifier={hosts.index(self.options.host)}", f"--verifiers={len(hosts)}"]
        return self.run_scale_command("verify", arguments + self.format_load_arguments())

    def list_seeder_hosts(self) -> list[str]:
        hosts = self.inventory.list_hosts("producer") + self.inventory.list_hosts("worker")
        return [] if self.options.state_mb is None else list(dict.fromkeys(hosts))

    def submit_seeded_job(self) -> int:
        arguments = self.format_job_arguments()
        arguments += [f"--storage={STORAGE_URI}", f"--seeders={len(self.list_seeder_hosts())}"]
        arguments += [f"--state-mb={self.options.state_mb}"]
        arguments += [f"--rack-state-mb={entry}" for entry in self.options.rack_state_mb]
        return self.run_scale_command("submit", arguments)

    def seed_state(self) -> int:
        options, hosts = self.options, self.list_seeder_hosts()
        arguments = ["--job", options.name, f"--storage={STORAGE_URI}"]
        arguments += [f"--seeder={hosts.index(options.host)}", f"--seeders={len(hosts)}"]
        arguments += [f"--timeout={options.wait_seconds}s"]
        return self.run_program("braid-scale", "seed", arguments, is_background=True)

    def measure_job(self) -> int:
        readers = ",".join(map(self.services.format_url, self.list_reader_hosts()))
        arguments = self.format_job_arguments(self.options.end_timeout)
        arguments += self.format_load_arguments()
        arguments += ["--readers", readers, *self.options.measure_option]
        arguments += [
            f"--task-fault={fault.second}:{fault.target}:{TASK_HOLD_SECONDS[fault.kind]}"
            for fault in self.options.faults
            if fault.kind in TASK_HOLD_SECONDS
        ]
        faults = [fault for fault in self.options.faults if fault.kind not in TASK_HOLD_SECONDS]
        arguments += [f"--fault-log={self.write_faults_file('host-faults', faults, None)}"]
        arguments += [f"--clock-error={self.options.clock_error}"]
        raw_directory = self.options.output_directory / f"{self.options.name}-raw"
        arguments += [f"--raw-directory={raw_directory}"]
        if self.options.replace_after is not None:
            workers = {worker for fault in faults for worker in fault.list_workers(self.inventory)}
            arguments += [f"--replaced-worker={worker}" for worker in sorted(workers)]
        if self.options.fault_log:
            arguments += [f"--fault-log={self.options.fault_log}"]
        return self.run_scale_command("measure", arguments)

    def record_history(self) -> int:
        """Records a second job on the same workers, and checks it against the promises."""
        options = self.options
        history_directory = str(self.services.data_directory / f"{options.name}-history")
        readers = ",".join(
            f"{format_node_id(host, 0)}={self.services.format_url(host)}"
            for host in self.list_reader_hosts()[-RECORDER_READER_COUNT:]
        )
        duration_seconds = options.get_load_seconds() + RECORDER_LEAD_SECONDS
        arguments = ["--dir", history_directory, f"--duration={duration_seconds}s"]
        arguments += ["--kafka", self.kafka, "--workers", readers]
        arguments += ["--job", f"{options.name}-history", *options.record_option]
        self.sleep_until(-RECORDER_LEAD_SECONDS)
        exit_code = self.run_program("braid-blackbox", "record", arguments)
        faults_file = self.write_faults_file("faults", options.faults, options.fault_log)
        arguments = [history_directory, f"--faults={faults_file}"]
        arguments += ["--clock-error", options.clock_error]
        return exit_code or self.run_program("braid-blackbox", "check", arguments)

    def write_faults_file(self, name: str, faults: list[Fault], fault_log: Path | None) -> Path:
        """Writes `faults` and the lines of `fault_log` in the format of `braid-blackbox check`."""
        options = self.options
        faults_file = options.output_directory / f"{options.name}-{name}.jsonl"
        with open(faults_file, "w") as file:
            for fault in faults:
                window = fault.describe_window(self.inventory, self.start_at)
                print(json.dumps(window), file=file)
            if fault_log:
                file.write(fault_log.read_text())
        return faults_file

    def inject_fault(self, fault: Fault) -> int:
        self.sleep_until(fault.second)
        self.services.signal_services(PROCESS_SIGNALS[fault.kind])
        if self.options.replace_after is not None:
            self.sleep_until(fault.second + self.options.replace_after)
            self.services.replace_services()
        return 0
