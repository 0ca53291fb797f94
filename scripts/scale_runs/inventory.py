"""The machines of a run, and their roles."""

from pathlib import Path
from typing import NamedTuple

from scale_runs.store_router import FIRST_TASK_SERVER_INDEX

ROLES = ("broker", "store", "coordinator", "worker", "producer", "driver", "verifier", "recorder")


class Machine(NamedTuple):
    """One role of a host. `rack` and `worker_count` apply to the role `worker`."""

    host: str
    role: str
    rack: str = "rack-0"
    worker_count: int = 1

    def list_worker_ids(self) -> list[str]:
        count = self.worker_count if self.role == "worker" else 0
        return [format_node_id(self.host, index) for index in range(count)]


class Inventory(NamedTuple):
    machines: list[Machine]

    def list_hosts(self, role: str) -> list[str]:
        return [machine.host for machine in self.machines if machine.role == role]

    def list_roles(self, host: str) -> list[str]:
        return [machine.role for machine in self.machines if machine.host == host]

    def count_workers(self) -> int:
        return sum(len(machine.list_worker_ids()) for machine in self.machines)

    def select_machines(self, host_or_rack: str) -> list[Machine]:
        return [
            machine
            for machine in self.machines
            if machine.host == host_or_rack
            or (machine.role == "worker" and machine.rack == host_or_rack)
        ]


def format_node_id(host: str, index: int) -> str:
    return f"{host}-{index}"


def parse_machine(line: str) -> Machine:
    match line.split():
        case [host, role] if role in ROLES:
            return Machine(host, role)
        case [host, "worker", rack]:
            return Machine(host, "worker", rack)
        case [host, "worker", rack, count] if count.isdecimal() and int(count) > 0:
            return Machine(host, "worker", rack, int(count))
    raise ValueError(
        f"expected 'HOST ROLE' with a role of {ROLES}, or 'HOST worker RACK [WORKER_COUNT]',"
        f" but got {line!r}"
    )


def read_inventory(path: Path) -> Inventory:
    lines = [line.partition("#")[0].strip() for line in path.read_text().splitlines()]
    inventory = Inventory([parse_machine(line) for line in lines if line])
    node_hosts = inventory.list_hosts("coordinator") + inventory.list_hosts("worker")
    for host in node_hosts:
        if node_hosts.count(host) > 1:
            raise ValueError(f"the host {host} has more than one coordinator or worker line")
    for role in ("broker", "store", "coordinator", "worker"):
        if not inventory.list_hosts(role):
            raise ValueError(f"the inventory {path} has no {role}")
    store_count = len(inventory.list_hosts("store"))
    if 1 < store_count <= FIRST_TASK_SERVER_INDEX:
        raise ValueError(f"expected one store or at least three, but {path} has {store_count}")
    return inventory
