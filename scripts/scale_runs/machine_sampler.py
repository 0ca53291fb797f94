"""A program that prints this machine's use of CPU, memory, disk and network as CSV, until it is killed."""

import os
import time
from contextlib import suppress
from pathlib import Path

INTERVAL_SECONDS = 2
SECTOR_BYTES = 512
SERVICE_PROGRAMS = ("java", "minio")
COLUMNS = (
    "epoch_seconds,user_percent,kernel_percent,io_wait_percent,steal_percent,service_user_percent,"
    "service_kernel_percent,memory_mb,context_switches_per_s,sent_segments_per_s,"
    "received_segments_per_s,sent_kb_per_s,disk_kb_per_s,cpu_wait_ms_per_s"
)


def read_cpu_ticks() -> list[int]:
    """Returns the ticks in user code, the kernel, I/O waits, other guests, and idle."""
    fields = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal = map(int, fields)
    return [user + nice, system + interrupt + soft_interrupt, io_wait, steal, idle]


def read_service_ticks() -> dict[str, list[int]]:
    """Returns the user and kernel ticks of each process of SERVICE_PROGRAMS, by process id."""
    ticks = {}
    for pid in filter(str.isdecimal, os.listdir("/proc")):
        with suppress(FileNotFoundError, ProcessLookupError):
            line = Path(f"/proc/{pid}/stat").read_text(errors="replace")
            name, _, rest = line.partition("(")[2].rpartition(")")
            if name in SERVICE_PROGRAMS:
                ticks[pid] = list(map(int, rest.split()[11:13]))
    return ticks


def read_used_megabytes() -> int:
    lines = [line.split() for line in Path("/proc/meminfo").read_text().splitlines()]
    kibibytes = {fields[0]: int(fields[1]) for fields in lines}
    return (kibibytes["MemTotal:"] - kibibytes["MemAvailable:"]) * 1024 // 1_000_000


def read_network_counters(path: str, prefix: str) -> dict[str, int]:
    lines = Path(path).read_text().splitlines()
    names, values = (line.split()[1:] for line in lines if line.startswith(prefix))
    return dict(zip(names, map(int, values)))


def read_disk_bytes() -> int:
    """Returns the bytes read and written, of physical devices only."""
    devices = Path("/sys/block").glob("*/device")
    rows = [(device.parent / "stat").read_text().split() for device in devices]
    return sum(int(row[2]) + int(row[6]) for row in rows) * SECTOR_BYTES


def read_cpu_wait_millis() -> int:
    """Returns how long some thread has waited for a core, or 0 if the kernel does not count it."""
    with suppress(OSError):
        return int(Path("/proc/pressure/cpu").read_text().split()[4].partition("=")[2]) // 1000
    return 0


def read_event_counts() -> list[int]:
    """Returns the counters of the columns from context_switches_per_s on."""
    stat = Path("/proc/stat").read_text().split()
    tcp = read_network_counters("/proc/net/snmp", "Tcp:")
    sent_bytes = read_network_counters("/proc/net/netstat", "IpExt:")["OutOctets"]
    return [
        int(stat[stat.index("ctxt") + 1]),
        tcp["OutSegs"],
        tcp["InSegs"],
        sent_bytes // 1000,
        read_disk_bytes() // 1000,
        read_cpu_wait_millis(),
    ]


def main() -> None:
    print(COLUMNS)
    previous_ticks, previous_counts = read_cpu_ticks(), read_event_counts()
    previous_services, previous_time = read_service_ticks(), time.monotonic()
    while True:
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        ticks, counts, sample_time = read_cpu_ticks(), read_event_counts(), time.monotonic()
        services = read_service_ticks()
        increases = [now - before for now, before in zip(ticks, previous_ticks)]
        service_increases = [
            sum(
                now[mode] - previous_services.get(pid, [0, 0])[mode]
                for pid, now in services.items()
            )
            for mode in (0, 1)
        ]
        parts = increases[:-1] + service_increases
        percents = [round(100 * part / max(1, sum(increases)), 1) for part in parts]
        seconds = sample_time - previous_time
        rates = [round((now - before) / seconds) for now, before in zip(counts, previous_counts)]
        print(round(time.time()), *percents, read_used_megabytes(), *rates, sep=",", flush=True)
        previous_ticks, previous_counts = ticks, counts
        previous_services, previous_time = services, sample_time


if __name__ == "__main__":
    main()
