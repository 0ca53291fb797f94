"""A local cluster, driven through bin/braid and HTTP."""

import json
import os
import signal
import subprocess
import urllib.request
from pathlib import Path
from typing import Any, Optional

from .checks import check_condition, wait_until
from .rows import JOB, JsonObject, View

CHECKOUT = Path(__file__).resolve().parents[2]
BRAID = str(CHECKOUT / "bin" / "braid")
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.manifest: JsonObject = {}
        self.killed_node_ids: set[str] = set()

    def __enter__(self) -> "Cluster":
        self.start_nodes()
        return self

    def __exit__(self, *_: object) -> None:
        self.run_braid("cluster", "down", "--dir", str(self.directory))

    def run_braid(self, *arguments: str) -> None:
        # The user's own default cluster stays as it is.
        environment = dict(os.environ, XDG_STATE_HOME=str(self.directory), BRAID_URL="")
        process = subprocess.run([BRAID, *arguments], env=environment, stdout=subprocess.DEVNULL)
        check_condition(
            process.returncode == 0, f"braid {arguments} exited with {process.returncode}"
        )

    def start_nodes(self) -> None:
        self.run_braid("cluster", "up", "--dir", str(self.directory))
        self.manifest = json.loads((self.directory / "cluster.json").read_text())
        self.killed_node_ids = set()

    def list_nodes(self, *roles: str) -> list[JsonObject]:
        return [node for node in self.manifest["nodes"] if node["role"] in roles]

    def kill_nodes(self, nodes: list[JsonObject]) -> None:
        self.killed_node_ids |= {node["id"] for node in nodes}
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        wait_until(
            lambda: not any(is_running(node["pid"]) for node in nodes), "the killed processes"
        )

    def send_request(
        self, job_path: str, body: Optional[JsonObject] = None, worker_index: int = 0
    ) -> Any:
        workers = [
            node for node in self.list_nodes("worker") if node["id"] not in self.killed_node_ids
        ]
        if not workers:
            raise ConnectionError("every worker has been killed")
        request = urllib.request.Request(
            f"{workers[worker_index % len(workers)]['url']}/v1/jobs/{JOB}{job_path}",
            data=None if body is None else json.dumps(body).encode(),
            headers={"Content-Type": "application/json"},
        )
        with HTTP_CLIENT.open(request, timeout=60) as response:
            return json.load(response)

    def list_tasks(self) -> dict[str, JsonObject]:
        return {task["id"]: task for task in self.send_request("/tasks")["tasks"]}

    def get_path(self, view: View, key: str) -> JsonObject:
        path: JsonObject = self.send_request(f"/views/{view.name}/paths/{key}")
        return path

    def get_rows(
        self, view: View, keys: list[str], worker_index: int, timeout_ms: int
    ) -> list[JsonObject]:
        body = {"keys": keys, "timeout_ms": timeout_ms}
        results: list[JsonObject] = self.send_request(
            f"/views/{view.name}/batch-get", body, worker_index
        )["results"]
        check_condition(
            [result["key"] for result in results] == keys,
            "batch-get changed the keys or their order",
        )
        return results


def is_running(pid: int) -> bool:
    """A process that has exited but is not reaped yet has an empty command line."""
    try:
        return bool(Path(f"/proc/{pid}/cmdline").read_bytes())
    except OSError:
        return False
