"""A program that prints this machine's use of CPU and memory as CSV, until it is killed."""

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


def main() -> None:
    print("epoch_seconds,user_percent,kernel_percent,io_wait_percent,steal_percent,memory_mb")
    previous_ticks = read_cpu_ticks()
    while True:
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        ticks = read_cpu_ticks()
        increases = [now - before for now, before in zip(ticks, previous_ticks)]
        percents = [round(100 * part / max(1, sum(increases))) for part in increases[:-1]]
        print(round(time.time()), *percents, read_used_megabytes(), sep=",", flush=True)
        previous_ticks = ticks


if __name__ == "__main__":
    main()
