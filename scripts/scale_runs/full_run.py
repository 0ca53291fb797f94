"""The action `all`. Machines learn of each other's progress from numbers in the object store."""

import time

from scale_runs.clients import Clients

# Stored in place of a time, if the step before it has failed.
FAILED = 0
# Up to 1,000 machines poll for the start time.
POLLS_PER_LEAD = 4


def run_all_actions(clients: Clients) -> int:
    """Does this machine's part from `start` to `report-threads`, and returns its exit code."""
    options, services, store = clients.options, clients.services, clients.services.store
    roles = options.inventory.list_roles(options.host)
    services.start_services()
    is_ready = clients.run_action("submit") == 0
    if "driver" in roles:
        store.write_value(
            "start-at", choose_time(clients, options.start_at) if is_ready else FAILED
        )
    start_at = store.wait_for_value("start-at", options.lead_seconds / POLLS_PER_LEAD)
    if start_at == FAILED:
        print("the job was not started; see the logs of the driver and the seeders", flush=True)
        return 1
    if start_at + options.get_load_seconds() < time.time():
        print(f"the run {options.name} ended earlier; pass a new --name", flush=True)
        return 1
    print(f"the load starts at {start_at}", flush=True)
    timed_clients = clients.with_start_time(start_at)
    exit_code = timed_clients.run_action("run")
    timed_clients.sleep_until(options.get_load_seconds())
    services.report_threads(start_at)
    return exit_code


def choose_time(clients: Clients, earliest_time: int = 0) -> int:
    return max(earliest_time, int(time.time()) + clients.options.lead_seconds)
