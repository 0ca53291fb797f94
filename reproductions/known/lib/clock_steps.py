"""Steps the wall clocks of running coordinators with faketime."""
import os
import subprocess
import time
from history import History, SOURCE, TOTALS, require

OFFSET_SECONDS = 600


class SteppedCluster:
    """Runs a job on coordinators with correct clocks, and a worker that is OFFSET_SECONDS ahead."""

    def __init__(self, cluster):
        self.cluster = cluster
        for node in cluster.coordinators:
            self.set_offset(node, 0)
            self.start_coordinator(node)
            cluster.nodes.remove(node)
        cluster.overrides["w0"]["clock_offset"] = f"+{OFFSET_SECONDS}"
        self.history = History(cluster, SOURCE + TOTALS)
        self.history.send_events()
        require(self.history.wait_until_exact(), "the view has all events")
        time.sleep(2)
        require(abs(self.measure_lead_seconds()) < 5, "complete_through is right before the step")

    def get_offset_path(self, node):
        return self.cluster.directory / f"{node}-clock-offset"

    def set_offset(self, node, seconds):
        path = self.get_offset_path(node)
        path.with_suffix(".new").write_text(f"{seconds:+}\n")
        path.with_suffix(".new").replace(path)

    def start_coordinator(self, node):
        library = subprocess.check_output(
            ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True
        ).strip()
        variables = {
            "LD_PRELOAD": library,
            "FAKETIME_TIMESTAMP_FILE": str(self.get_offset_path(node)),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
        os.environ.update(variables)
        self.cluster.start_node(node)
        for name in variables:
            del os.environ[name]

    def measure_lead_seconds(self):
        return max(read.complete_through - read.end for read in self.history.read_rows())

    def check_corrected_time(self):
        """Return (has_bug, summary) once only the worker's clock has been wrong for 15 s."""
        time.sleep(15)
        lead_seconds = self.measure_lead_seconds()
        return abs(lead_seconds) > 5, (
            f"15 s after the correction, complete_through is {lead_seconds:.1f} s ahead"
        )
