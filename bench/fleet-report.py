#!/usr/bin/env python3
"""Judges a run of bench/fleet-test.sh by its marks, and says where the time of its builds and requests went.

    bench/fleet-report.py OUT...              each machine's directory; prints Markdown
    bench/fleet-report.py --floor-held OUT    exits with 0 if the last run of the floor held its rate

A build's phases are taken from the nodes' logs, so they are as exact as the machines' wall clocks agree.
"""
import bisect
import csv
import json
import math
import re
import sys
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import mean, median
from typing import Any

Json = dict[str, Any]
KINDS = ("reads", "writes")
FLOOR_P99_MS, HELD_SHARE, BUILD_SECONDS = 250, 0.98, 10
WAITS_FOR_OTHERS = ("CatchingUp", "Pulling", "Copying")


def unix_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print()
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row), "|")


@dataclass
class Step:
    name: str
    run: Json

    def phase(self, name: str) -> Json:
        return next((p for p in self.run["phases"] or [] if p["name"] == name), {})

    def measured(self) -> list[Json]:
        return [p for p in self.run["phases"] or [] if p["name"] != "warm-up"]

    def held(self) -> bool:
        return all(p["failed"] + p["unsent"] == 0 and p["rate"] >= HELD_SHARE * p["offered_rate"] for p in self.measured())

    def floor_held(self) -> bool:
        return bool(self.phase("steady")) and self.held() and max(self.phase("steady")[kind]["p99_ms"] for kind in KINDS) <= FLOOR_P99_MS

    def window(self, name: str) -> tuple[float, float]:
        began = unix_time(self.phase(name)["began"])
        return began, began + self.phase(name)["seconds"]


@dataclass
class Task:
    kind: str
    ended: float
    took: float
    parts: dict[str, float]  # of took; "Running" is what no wait accounts for
    error: str | None


class Machine:
    def __init__(self, out: Path) -> None:
        self.name = out.name
        self.tasks = [self.read_task(json.loads(line)) for line in read_lines(out / "node.log") if "backfill: a task ended" in line]
        self.faults = [unix_time(line) for line in read_lines(out / "faults")]
        rows = csv.DictReader(read_lines(out / "machine.csv"))
        self.samples = [{name: float(value) for name, value in row.items()} for row in rows if all(row.values())]

    @staticmethod
    def read_task(record: Json) -> Task:
        parts = {name: nanoseconds / 1e9 for name, nanoseconds in record["times"].items()}
        took = parts.pop("Took")
        return Task(record["kind"], unix_time(record["time"]), took, parts | {"Running": max(0, took - sum(parts.values()))}, record["error"])

    def rates(self, began: float, ended: float) -> dict[str, float]:
        """Returns how fast each counter rose between the samples around a stretch, or nothing if there are none."""
        first = bisect.bisect(self.samples, began, key=lambda s: s["time"]) - 1
        last = bisect.bisect(self.samples, ended, key=lambda s: s["time"])
        if first < 0 or last >= len(self.samples):
            return {}
        a, b = self.samples[first], self.samples[last]
        return {name: max(0, b[name] - a[name]) / (b["time"] - a["time"]) for name in a}

    def best_rate(self, name: str) -> float:
        return max(((b[name] - a[name]) / (b["time"] - a["time"]) for a, b in zip(self.samples, self.samples[2:])), default=0)


def read_lines(path: Path) -> list[str]:
    return path.read_text(errors="replace").splitlines() if path.exists() else []


def read_steps(outs: Sequence[Path]) -> list[Step]:
    return [Step(path.stem, json.loads(path.read_text())) for out in outs for path in sorted(out.glob("[0-9][0-9]-*.json"))]


def print_runs(steps: Sequence[Step]) -> None:
    print("## Every run")
    print_table(
        ["Step", "Phase", "s", "Offered", "Answered", "Failed", "Busiest, %", "Read p50, ms", "p99", "Write p50", "p99"],
        ([f"{s.name} {s.run['variant'] * (s.run['step'] == 'tallow')}", p["name"], float(p["seconds"]), round(p["offered_rate"]), round(p["rate"]),
          p["failed"] + p["unsent"], s.run["busiest_order_percent"], *(f"{p[kind][q]:.1f}" for kind in KINDS for q in ("p50_ms", "p99_ms"))]
         for s in steps for p in s.measured()))


def print_marks(steps: Sequence[Step], faulted: Sequence[Step]) -> None:
    rows: list[list[object]] = []

    def mark(title: str, values: Sequence[float], limit: float, in_every_run: bool = False) -> None:
        if values:
            value = max(values) if in_every_run else median(values)
            rows.append([title, " ".join(f"{v:.2f}" for v in values), float(value), limit, "yes" if value <= limit else "**no**"])

    def ratios(pairs: Iterable[tuple[Step, Step]], phase: str, kind: str, figure: str) -> list[float]:
        return [b.phase(phase)[kind][figure] / a.phase(phase)[kind][figure] for a, b in pairs if a.phase(phase) and b.phase(phase)]

    turns = [t for t in zip(steps, steps[1:], steps[2:]) if [s.run["step"] for s in t] == ["floor", "traffic", "traffic"]]
    builds = [(a, b) for a, b in zip(steps, steps[1:]) if a.run["variant"] == "control" and b.run["step"] == "tallow" and b.run["variant"] != "control"]
    ours = [s for s in steps if s.run["step"] != "floor"]
    mark("Runs of the floor that it did not hold, which make the series inconclusive", [float(not t[0].floor_held()) for t in turns], 0, True)
    mark("Steps without faults that missed their rate, failed a request or did not finish",
         [sum(not s.held() or "failure" in s.run for s in ours if s not in faulted)], 0)
    mark("Steps with a wrong answer, or a failed audit", [sum(not s.run["correct"] for s in ours)], 0)
    mark("No audit has finished", [not any(s.run["step"] == "audit" and "failure" not in s.run for s in steps)], 0)
    for kind, figure, limit in (("reads", "p50_ms", 2.5), ("writes", "p50_ms", 2), ("reads", "p99_ms", 1.5), ("writes", "p99_ms", 1.5)):
        mark(f"{figure[:3]} of {kind}, over the floor's", ratios((t[:2] for t in turns), "steady", kind, figure), limit)
    mark("p99 of writes with the hot order, over that without", ratios((t[1:] for t in turns), "steady", "writes", "p99_ms"), 2, True)
    mark("The build, s", [b.run["build_seconds"] for _, b in builds], BUILD_SECONDS, True)
    for phase in ("during", "drop"):
        for kind in KINDS:
            mark(f'p99 of {kind} in "{phase}", over the control\'s', ratios(builds, phase, kind, "p99_ms"), 1.25)
    print("\n## The marks")
    print_table(["Mark", "Run by run", "Judged", "Limit", "Met"], rows)


def why_last(machine: Machine, tasks: Sequence[Task], began: float, usual_tasks: float, usual_stolen: float) -> str:
    last = max(tasks, key=lambda t: t.ended)
    if any(began - 1 <= at <= last.ended for at in machine.faults):
        return "a fault"
    if machine.rates(began, last.ended).get("stolen", 0) > max(1, 2 * usual_stolen):
        return "a slower machine"
    if sum(last.parts.get(part, 0) for part in WAITS_FOR_OTHERS) > last.took / 2:
        return "waiting for others"
    if last.ended - last.took > (began + last.ended) / 2:
        return "a task that was handed to it late"
    return "more work" if len(tasks) > 1.5 * usual_tasks else f"its last task, mostly {max(last.parts, key=lambda part: last.parts[part])}"


def print_build(step: Step, machines: Sequence[Machine]) -> None:
    start, end = step.window("during")
    print(f"\n## {step.name}: {step.run['build_seconds']:.2f} s at {step.run['offered_rate']:,.0f} requests a second\n")
    print(*(f"    {profile}" for profile in step.run.get("job_profiles", [])), sep="\n")
    ended = {m: [t for t in m.tasks if start <= t.ended <= end] for m in machines}
    finishes, shares, tails = [], [], []
    uses = [describe_use("before", machines, *step.window("before")), describe_use("the whole build", machines, start, end)]
    for kind in dict.fromkeys(t.kind for t in sorted((t for ts in ended.values() for t in ts if not t.error), key=lambda t: t.ended - t.took)):
        done = {m: own for m in machines if (own := [t for t in ended[m] if t.kind == kind and not t.error])}
        began = min(t.ended - t.took for own in done.values() for t in own)
        finished = {m: max(t.ended for t in own) for m, own in done.items()}
        half, most, last = (quantile(finished.values(), share) for share in (0.5, 0.9, 1))
        given_up = sum(t.kind == kind and bool(t.error) for ts in ended.values() for t in ts)
        finishes.append([kind, len(done), sum(map(len, done.values())), given_up, began - start, half - start, most - start, last - start, last - most])

        early = [t for own in done.values() for t in own if t.ended <= most]
        total = sum(t.took for t in early)
        shares.append([kind, total / len(early), ", ".join(f"{part} {sum(t.parts[part] for t in early) / total:.0%}" for part in early[0].parts)])
        uses.append(describe_use(f"{kind}, up to the 90%", machines, began, most))

        usual = median(map(len, done.values())), median(m.rates(began, most).get("stolen", 0) for m in done)
        causes = {m: why_last(m, done[m], began, *usual) for m in sorted(done, key=lambda m: finished[m]) if finished[m] >= most}
        slowest = list(causes)[-1]
        task = max(done[slowest], key=lambda t: t.ended)
        tails.append([kind, ", ".join(f"{n}: {cause}" for cause, n in Counter(causes.values()).most_common()),
                      f"{slowest.name}, {causes[slowest]}: {len(done[slowest])} tasks, {slowest.rates(began, last).get('stolen', 0):.1f} cores stolen; "
                      + ", ".join(f"{part} {seconds:.2f}" for part, seconds in task.parts.items() if seconds >= 0.005)])
    print_table(['Seconds into "during"', "Machines", "Tasks", "Given up", "Began", "Half done", "90%", "The last", "Tail"], finishes)
    print_table(["Tasks that ended by the 90%", "Mean, s", "Shares of their time"], shares)
    print_table(["The mean machine", "Workers, cores", "Node", "Client and kernel", "Idle", "Stolen", "Sent, MB/s", "Written, MB/s", "Disk busy"], uses)
    print_table(["The last tenth", "Why", "The very last, and its last task in seconds"], tails)


def describe_use(title: str, machines: Sequence[Machine], began: float, ended: float) -> list[object]:
    known = [rates for m in machines if (rates := m.rates(began, ended))]
    if not known:
        return [title, "not recorded"]
    use = {name: float(mean(rates[name] for rates in known)) for name in known[0]}
    return [title, use["workers"], use["node"], use["busy"] - use["node"] - use["workers"], use["idle"], use["stolen"],
            use["sent"] / 1e6, use["written"] / 1e6, f"{use['disk']:.0%}"]


def print_stages(title: str, phase: Json) -> None:
    counters, requests = phase["fleet"]["counters"], phase["rate"] * phase["seconds"]
    rows = []
    for name, count in counters.items():
        if found := re.fullmatch(r'(stage|sql_statement)_seconds\{(\w+="(.*)")\}', name):
            metric, label = f"{found[1]}_seconds", found[2]
            prefix = f'{metric}_bucket{{{label},le="'
            buckets = sorted((1000 * float(key[len(prefix):-2]), below) for key, below in counters.items() if key.startswith(prefix))
            bounds = (next((f"{bound:g}" for bound, below in buckets if below >= share * count), "inf") for share in (0.5, 0.99))
            seconds = counters.get(f"{metric}_sum{{{label}}}", 0)
            rows.append([found[3] if found[1] == "stage" else f"**whole {found[3]}**", count / requests, 1000 * seconds / count, *bounds, 1000 * seconds / requests])
    print(f"\n## Requests at their gateways: {title}\n")
    calls = {found[1]: n for name, n in counters.items() if (found := re.fullmatch(r'transport_sent_messages_total\{method="(.*)"\}', name))}
    print(f"A second, in all: {counters.get('clock_rounds_total', 0) / phase['seconds']:,.0f} rounds of the time, and calls of",
          ", ".join(f"{method} {n / phase['seconds']:,.0f}" for method, n in Counter(calls).most_common(9)) + ".")
    print_table(["Stage", "For each request", "Mean, ms", "p50 is below", "p99 is below", "ms of the mean request"], rows)


def main(outs: Sequence[Path]) -> None:
    steps, machines = read_steps(outs), [Machine(out) for out in outs]
    builds = [s for s in steps if s.run["statement"] and s.phase("during")]
    faulted = [s for s in builds if any(s.window("before")[0] <= at <= s.window("during")[1] + 10 for m in machines for at in m.faults)]
    print_runs(steps)
    print_marks(steps, faulted)
    print(f"\nOver its best 0.4 s, the median machine sent {median(m.best_rate('sent') for m in machines) / 1e6:.0f} MB/s,",
          f"and wrote {median(m.best_rate('written') for m in machines) / 1e6:.0f}.")
    for step in builds:
        print_build(step, machines)
    for step in [s for s in steps if s.run["step"] == "traffic" and s.phase("steady")][-2:]:
        print_stages(f"{step.name}, with {step.run['busiest_order_percent']}% for the busiest order", step.phase("steady"))
    for step in [s for s in steps if s.run["step"] == "tallow" and s.phase("during")][:3]:
        for name in ("before", "during"):
            print_stages(f"{step.name}, {name}", step.phase(name))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["--floor-held", out]:
            sys.exit(not any(s.floor_held() for s in [s for s in read_steps([Path(out)]) if s.run["step"] == "floor"][-1:]))
        case [first, *_] if not first.startswith("-"):
            main([Path(out) for out in sys.argv[1:]])
        case _:
            sys.exit(__doc__)
