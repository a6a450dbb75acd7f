#!/usr/bin/env python3
"""Appends what this machine has spent so far to OUT/machine.csv, five times a second, until its node is stopped for good.

    bench/fleet-record.py OUT DATA

It reads only /proc, so that it costs the node nothing. bench/fleet-test.sh starts it, and bench/fleet-report.py reads the file.
"""
import os
import sys
import time
from pathlib import Path

INTERVAL = 0.2
PATIENCE = 60  # seconds without a node
TICKS = os.sysconf("SC_CLK_TCK")
COLUMNS = "time,busy,idle,stolen,node,workers,sent,written,disk"  # seconds, except for sent and written, which are bytes


def machine_seconds() -> tuple[float, float, float]:
    with open("/proc/stat") as stat:
        user, nice, system, idle, iowait, irq, softirq, steal = (int(n) / TICKS for n in stat.readline().split()[1:9])
    return user + nice + system + irq + softirq, idle + iowait, steal


def process_seconds(pid: str) -> tuple[float, float]:
    """Returns the CPU time of a process, and of its children, ended or not."""
    user, system, ended_user, ended_system = map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15])
    children = [child for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]
    return (user + system) / TICKS, (ended_user + ended_system) / TICKS + sum(sum(process_seconds(child)) for child in children)


def sent_bytes() -> int:
    """Takes the busiest interface, since a tunnel and the interface under it count the same bytes."""
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return max((int(fields[9]) for fields in interfaces if fields[0] != "lo"), default=0)


def disk_use(device: int) -> tuple[int, float]:
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if os.makedev(int(fields[0]), int(fields[1])) == device:
            return int(fields[9]) * 512, int(fields[12]) / 1000
    return 0, 0


def main(out: Path, data: Path) -> None:
    device, last_seen = data.stat().st_dev, time.monotonic()
    with open(out / "machine.csv", "a", buffering=1) as file:
        if file.tell() == 0:
            print(COLUMNS, file=file)
        while time.monotonic() - last_seen < PATIENCE:
            time.sleep(INTERVAL)
            try:
                node = process_seconds((out / "node.pid").read_text().strip())
            except OSError:  # it, or one of its threads or children, has just ended
                continue
            last_seen = time.monotonic()
            row = (time.time(), *machine_seconds(), *node, sent_bytes(), *disk_use(device))
            print(*(round(value, 2) for value in row), sep=",", file=file)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), Path(sys.argv[2]))
