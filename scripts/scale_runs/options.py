"""The command line."""

import argparse
import re
from pathlib import Path

from scale_runs.faults import Fault, parse_fault
from scale_runs.inventory import Inventory, read_inventory

LOAD_ACTIONS = ("run", "produce", "drain", "report-threads")


class Options(argparse.Namespace):
    action: str
    inventory: Inventory
    host: str
    data_directory: Path
    output_directory: Path
    minio: str
    haproxy: str
    first_port: int
    name: str
    topic: str | None
    partitions: int
    parallelism: int | None
    sellers: int | None
    start_at: int
    readers: int
    state_mb: float | None
    rack_state_mb: list[str]
    timeout: str
    end_timeout: str | None
    load: str
    faults: list[Fault]
    fault_log: Path | None
    measure_option: list[str]
    record_option: list[str]
    clock_error: str
    seeded_rate: int
    replace_after: int | None
    broker_setting: list[str]
    lead_seconds: int
    wait_seconds: int

    def get_load_seconds(self) -> int:
        periods = [period.split(":") for period in self.load.split(",")]
        return max(int(start) + int(seconds) for start, seconds, _ in periods)


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    add = parser.add_argument
    add(
        "action",
        choices=("all", "start", "submit", *LOAD_ACTIONS, "replace", "delete", "stop"),
    )
    add("--inventory", required=True, type=Path, dest="inventory_path", metavar="FILE")
    add("--host", required=True, help="this machine's name in the inventory")
    add("--data-directory", required=True, type=Path)
    add("--output-directory", required=True, type=Path, help="for logs and reports")
    add("--minio", default="minio", help="the MinIO program")
    add("--haproxy", default="haproxy", help="the HAProxy program, for several stores")
    add("--first-port", type=int, default=7400, help="each node takes two ports from here on")
    add("--name", default="scale", help="the job's name")
    add("--topic", help="the input topic (default: NAME-events)")
    add("--partitions", type=int, default=8, help="of the input topic")
    add("--parallelism", type=int, help="aggregate tasks for each view")
    add("--start-at", type=int, default=0, metavar="EPOCH_SECONDS", help="when the load starts")
    add("--sellers", type=int, help="the load's number of sellers, each with 20 items")
    add("--state-mb", type=float, help="each owner's seeded state, from `submit` on")
    add("--rack-state-mb", action="append", default=[], metavar="RACK=MB", help="for `submit`")
    add("--readers", type=int, default=32, help="the number of hosts that the driver reads through")
    add("--timeout", default="2m", help="for the workers, a start, a restore and the last rows")
    add("--end-timeout", help="replaces --timeout for the driver's waits after the load")
    add("--load", default="", metavar="START:SECONDS:RATE,...")
    add("--faults", default="", dest="fault_list", metavar="SECOND:KIND:TARGET,...")
    add("--fault-log", type=Path, metavar="FILE", help="faults that you injected, read at the end")
    add("--measure-option", action="append", default=[], help="for `braid-scale measure`")
    add("--record-option", action="append", default=[], help="for `braid-blackbox record`")
    add("--clock-error", default="50ms", help="the largest difference between the clocks")
    add("--seeded-rate", type=int, default=1000, help="events a second for seeded keys")
    add("--replace-after", type=int, metavar="SECONDS", help="replaces each lost machine")
    add("--broker-setting", action="append", default=[], metavar="NAME=VALUE")
    add("--lead-seconds", type=int, default=30, help="how far ahead `all` sets a time")
    add("--wait-seconds", type=int, default=1800, help="for the store, and for other machines")
    return parser


def parse_options(description: str, arguments: list[str]) -> Options:
    parser = create_parser(description)
    options = parser.parse_args(arguments, Options())
    try:
        options.inventory = read_inventory(options.inventory_path)
        entries = options.fault_list.replace(",", " ").split()
        options.faults = sorted(parse_fault(entry, options.inventory) for entry in entries)
    except (OSError, ValueError) as error:
        parser.error(str(error))
    has_load = re.fullmatch(r"\d+:\d+:\d+(,\d+:\d+:\d+)*", options.load)
    if options.action in LOAD_ACTIONS and not (options.start_at and has_load):
        parser.error(f"the action {options.action} needs --start-at and --load START:SECONDS:RATE")
    if options.action == "all" and not (has_load and options.inventory.list_hosts("driver")):
        parser.error("the action all needs --load START:SECONDS:RATE, and a driver")
    if options.action == "all" and not options.inventory.list_hosts("producer"):
        parser.error(f"the action {options.action} needs a producer in the inventory")
    if options.state_mb is not None and options.parallelism is None:
        parser.error("--state-mb needs --parallelism")
    if not re.fullmatch(r"[\w-]+", options.name, re.ASCII):
        parser.error(f"--name must have only letters, digits, - and _, but is {options.name!r}")
    if options.readers < 1:
        parser.error(f"--readers must be positive, but is {options.readers}")
    if not options.inventory.list_roles(options.host):
        parser.error(f"--host {options.host} is not in the inventory")
    return options
