#!/usr/bin/env python3
"""Tabulates and plots the runs in results/ladder, and fits the model of journal 190 to them.

    pip install numpy matplotlib
    bench/scale.py bench/results/ladder/scale.svg

The model is fitted to the runs on at most FITTED machines, and tried on the others.
"""
import gzip
import json
import sys
from dataclasses import dataclass
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

FITTED = 54
CORES = 2
FIXED_SECONDS = 0.9  # of a build outside its backfill: the sample, the states, fences and pins
TALLOW_RATE = 750_000

# The runs of the scaling series, all with the same rows and rate for each machine. 24-first is of an earlier commit.
RUNS = ["6", "24-a", "24-b", "24-c", "24-d", "24-e", "24-f", "54", "96"]


@dataclass
class Run:
    name: str
    machines: int
    ping: dict
    peak: dict
    tallow: dict
    flat: dict  # the phase that ran flat out, with no hot row

    @property
    def messages(self):
        return self.flat["fleet"]["messages_per_request"]

    @property
    def packets(self):
        writes = self.flat["fleet"]["counters"]["transport_writes_total"]
        return writes / (self.flat["rate"] * self.flat["seconds"])

    @property
    def core_us(self):
        return 1e6 * CORES * self.machines / self.flat["rate"]

    @property
    def rows(self):
        return self.tallow["rows"] / self.machines


def phase(step, name):
    return next(p for p in step["phases"] if p["name"] == name)


def steps_of(name):
    with gzip.open(Path(__file__).parent / "results" / "ladder" / f"{name}.json.gz") as file:
        return json.load(file)


def read(name):
    steps = steps_of(name)
    ping, peak, tallow = (next(s for s in steps if s["step"] == kind) for kind in ("ping", "peak", "tallow"))
    flat = next(s for s in steps if s["step"] == "traffic" and not s.get("offered_rate") and s["busiest_order_percent"] < 0.5)
    return Run(name, ping["nodes"], ping, peak, tallow, phase(flat, "steady"))


def min_share(cores):
    """The share of the cores that a build gets however busy they are. See package pace."""
    return max(0.25, cores / 16)


def slowest(machines):
    """How many standard deviations the slowest of so many machines lies from their mean, roughly."""
    return np.sqrt(2 * np.log(machines))


class Model:
    def __init__(self, runs):
        n = np.array([r.machines for r in runs])
        self.local, self.remote = np.polyfit(1 / n, [r.messages for r in runs], 1)
        self.meeting = np.mean([(r.messages / r.packets - 1) * (r.machines - 1) for r in runs])
        self.packet_us, self.request_us = np.polyfit([r.packets for r in runs], [r.core_us for r in runs], 1)
        row_us = [1e6 * (r.tallow["build_seconds"] - FIXED_SECONDS) * min_share(CORES) / r.rows for r in runs]
        self.spread_us, self.row_us = np.polyfit(slowest(n), row_us, 1)

    def messages(self, machines):
        return self.remote + self.local / machines

    def packets(self, machines):
        return self.messages(machines) / (1 + self.meeting / (machines - 1))

    def core_us(self, machines):
        return self.request_us + self.packet_us * self.packets(machines)

    def build_seconds(self, machines, rows_each, cores):
        return FIXED_SECONDS + rows_each * (self.row_us + self.spread_us * slowest(machines)) / 1e6 / min_share(cores)


def tabulate(runs):
    print("| Run | Round trip, ms | Held | a core | Flat out | a core | Messages | Packets | Build, s | Drop, s | Reads' p99, ms | Writes' |")
    print("|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|")
    for r in runs:
        held, trip = r.peak["peak_held"], r.ping["round_trip"]
        p99 = [" → ".join(f"{phase(r.tallow, p)[kind]['p99_ms']:.0f}" for p in ("before", "during", "after")) for kind in ("reads", "writes")]
        print(f"| {r.name} | {trip['p50_ms']:.1f}, {trip['p99_ms']:.1f} | {held:,.0f} | {held / r.machines / CORES:,.0f} "
              f"| {r.flat['rate']:,.0f} | {1e6 / r.core_us:,.0f} | {r.messages:.1f} | {r.packets:.1f} "
              f"| {r.tallow['build_seconds']:.1f} | {r.tallow['drop_seconds']:.1f} | {p99[0]} | {p99[1]} |")


def report(model, runs):
    print("\n" + ", ".join(f"{name} {value:.3g}" for name, value in vars(model).items()) + "\n")

    def compare(what, predicted, measured):
        print(f"{what}: predicted {predicted:.3g}, measured {measured:.3g}, error {predicted / measured - 1:+.0%}")

    for r in runs:
        if r.machines > FITTED:
            compare(f"{r.name}, messages", model.messages(r.machines), r.messages)
            compare(f"{r.name}, packets", model.packets(r.machines), r.packets)
            compare(f"{r.name}, core-µs a request", model.core_us(r.machines), r.core_us)
            compare(f"{r.name}, build", model.build_seconds(r.machines, r.rows, CORES), r.tallow["build_seconds"])
    full = next(s for s in steps_of("66-full") if s["step"] == "tallow")
    compare("66-full, build", model.build_seconds(full["nodes"], full["rows"] / full["nodes"], CORES), full["build_seconds"])
    compare("results/density, run 3, build", model.build_seconds(3, 100e6 / 3, 8), 107.9)

    cost = model.core_us(400)
    print(f"\nProjected for 400 machines: {cost:.0f} core-µs a request, so {400 * CORES * 1e6 / cost:,.0f} a second flat out, "
          f"and {TALLOW_RATE * cost / 1e6:.0f} cores for Tallow's rate.")
    print(f"300 million rows on two cores each: {model.build_seconds(400, 750e3, CORES):.1f} s. "
          f"30 billion on 16 each: {model.build_seconds(400, 75e6, 16):.0f} s.")


def plot(model, runs, path):
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 9, "axes.spines.top": False, "axes.spines.right": False})
    figure, (rate, build, latency) = plt.subplots(1, 3, figsize=(12, 3.4), layout="constrained")
    n, sizes = [r.machines for r in runs], np.geomspace(6, 400)

    rate.plot(sizes, 1e6 / model.core_us(sizes), "--", color="grey", label="model")
    rate.plot(n, [1e6 / r.core_us for r in runs], "o", label="flat out")
    rate.plot(n, [r.peak["peak_held"] / r.machines / CORES for r in runs], "s", label="held, p99 ≤ 100 ms")
    build.plot(sizes, model.build_seconds(sizes, 750e3, CORES), "--", color="grey", label="model")
    build.plot(n, [r.tallow["build_seconds"] for r in runs], "o", label="measured")
    for axes, title in (rate, "Requests a second for each core"), (build, "Seconds to build, 750,000 rows a machine"):
        axes.set(title=title, xlabel="two-core machines", xscale="log", ylim=(0, 1.1 * axes.get_ylim()[1]))
        axes.set_xticks([6, 24, 54, 96, 400], [6, 24, 54, 96, 400])
        axes.minorticks_off()
        axes.legend(frameon=False)

    largest = runs[-1]
    phases = [p for p in largest.tallow["phases"] if p["name"] != "warm-up"]
    for kind in "writes", "reads":
        latency.plot([ms for p in phases for ms in p[kind]["p99_ms_by_second"][:round(p["seconds"])]], label=kind)
    began = round(phases[0]["seconds"])
    latency.axvspan(began, began + round(phases[1]["seconds"]), color="grey", alpha=0.15, label="build")
    latency.set(title=f"p99 on {largest.machines} machines, ms", xlabel="seconds", ylim=0)
    latency.legend(frameon=False)
    figure.savefig(path, metadata={"Date": None} if path.endswith(".svg") else None)


def main():
    runs = [read(name) for name in RUNS]
    model = Model([r for r in runs if r.machines <= FITTED])
    tabulate(runs)
    report(model, runs)
    if len(sys.argv) > 1:
        plot(model, runs, sys.argv[1])


if __name__ == "__main__":
    main()
