#!/usr/bin/env python3
"""Prints a few lines for each JSON file of "ledgerline workload run --out".

    bench/summarize.py bench/results/tallow-DATE-TIME/*.json

Each phase shows its rate, p99 of reads/writes in ms, and the servers' CPU for a request if they report it.
A number of connections that was not the best shows only its rate.
"""
import json
import os
import sys
from typing import Any


def describe_phase(phase: dict[str, Any]) -> str:
    text = f"{phase['name']} {phase['rate']:.0f}/s"
    if phase["name"].startswith("peak/"):
        return text
    text += f" {phase['reads']['p99_ms']:.2f}/{phase['writes']['p99_ms']:.2f}"
    cpu = (phase.get("usage") or {}).get("cpu_seconds")
    if cpu and phase["rate"]:
        text += f" {1e6 * cpu / (phase['rate'] * phase['seconds']):.0f}us"
    if phase["name"] == "during":
        text += f" worst-second {phase['reads']['worst_second_p99_ms']:.1f}/{phase['writes']['worst_second_p99_ms']:.1f}"
    return text


for path in sys.argv[1:]:
    with open(path) as file:
        run = json.load(file)
    phases = [phase for phase in run["phases"] if phase["name"] not in ("warm-up", "peak/cold")]
    print(
        f"{os.path.basename(os.path.dirname(os.path.abspath(path)))}/{os.path.basename(path)}: {run['variant']} rows={run['rows']}"
        f" connections={run['connections']} build={run.get('build_seconds', 0):.2f}s drop={run.get('drop_seconds', 0):.2f}s"
        f" build-cpu={(run.get('build_cost') or {}).get('cpu_seconds', 0):.1f}s failed={sum(p['failed'] for p in run['phases'])}"
        f" correct={run['correct']} unharmed={run['unharmed']}"
    )
    print("  " + "; ".join(map(describe_phase, phases)))
    if harms := run.get("harms"):
        print(f"  harm 1 of {len(harms)}: {harms[0]}")
