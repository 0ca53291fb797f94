"""A program that prints this machine's use of CPU, memory and network as CSV, until it is killed."""

import time
from pathlib import Path

INTERVAL_SECONDS = 2


def read_cpu_ticks() -> list[int]:
    """Returns the ticks in user code, the kernel, I/O waits, other guests, and idle."""
    fields = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal = map(int, fields)
    return [user + nice, system + interrupt + soft_interrupt, io_wait, steal, idle]


def read_used_megabytes() -> int:
    lines = [line.split() for line in Path("/proc/meminfo").read_text().splitlines()]
    kibibytes = {fields[0]: int(fields[1]) for fields in lines}
    return (kibibytes["MemTotal:"] - kibibytes["MemAvailable:"]) * 1024 // 1_000_000


def read_event_counts() -> list[int]:
    """Returns the context switches, and the TCP segments that were sent and received."""
    stat = Path("/proc/stat").read_text().split()
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    tcp = dict(zip(names, values))
    return [int(stat[stat.index("ctxt") + 1]), int(tcp["OutSegs"]), int(tcp["InSegs"])]


def main() -> None:
    print(
        "epoch_seconds,user_percent,kernel_percent,io_wait_percent,steal_percent,memory_mb,"
        "context_switches_per_s,sent_segments_per_s,received_segments_per_s"
    )
    previous_ticks, previous_counts = read_cpu_ticks(), read_event_counts()
    previous_time = time.monotonic()
    while True:
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        ticks, counts, sample_time = read_cpu_ticks(), read_event_counts(), time.monotonic()
        increases = [now - before for now, before in zip(ticks, previous_ticks)]
        percents = [round(100 * part / max(1, sum(increases))) for part in increases[:-1]]
        seconds = sample_time - previous_time
        rates = [round((now - before) / seconds) for now, before in zip(counts, previous_counts)]
        print(round(time.time()), *percents, read_used_megabytes(), *rates, sep=",", flush=True)
        previous_ticks, previous_counts, previous_time = ticks, counts, sample_time


if __name__ == "__main__":
    main()
