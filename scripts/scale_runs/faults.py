"""The fault schedule of a run."""

import signal
from typing import NamedTuple

from scale_runs.inventory import Inventory

PROCESS_SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}
TASK_HOLD_SECONDS = {"restart": 0, "hold": 20}
KINDS = (*PROCESS_SIGNALS, *TASK_HOLD_SECONDS, "external")

# Seconds before and after a fault in which the check allows its workers' tasks to be delayed.
WINDOW_SECONDS = (1, 10)
# Another program injects an external fault, so its time is less exact.
EXTERNAL_WINDOW_SECONDS = (4, 16)


class Fault(NamedTuple):
    second: int
    kind: str
    target: str

    def list_workers(self, inventory: Inventory) -> list[str]:
        machines = inventory.select_machines(self.target)
        return [worker for machine in machines for worker in machine.list_worker_ids()]

    def describe_window(self, inventory: Inventory, start_epoch_seconds: int) -> dict[str, object]:
        """Returns this fault's line of the file for `braid-blackbox check --faults`."""
        lead, trail = EXTERNAL_WINDOW_SECONDS if self.kind == "external" else WINDOW_SECONDS
        machines = inventory.select_machines(self.target)
        return {
            "name": f"{self.kind} {self.target}",
            "start_ms": (start_epoch_seconds + self.second - lead) * 1000,
            "end_ms": (start_epoch_seconds + self.second + trail) * 1000,
            "workers": self.list_workers(inventory),
            "kafka": any(machine.role == "broker" for machine in machines),
        }


def parse_fault(text: str, inventory: Inventory) -> Fault:
    match text.split(":"):
        case [second, kind, target] if second.isdecimal() and kind in KINDS:
            if kind not in TASK_HOLD_SECONDS and not inventory.select_machines(target):
                raise ValueError(f"the target of {text!r} is no host or rack of the inventory")
            return Fault(int(second), kind, target)
    raise ValueError(f"expected SECOND:KIND:TARGET with a kind of {KINDS}, but got {text!r}")
