#!/usr/bin/python3
"""Draws the plots of journal/runs from the results beside them. Needs python3-matplotlib."""
import json
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

FOLDER = Path(__file__).resolve().parents[1] / "journal/runs/performance"
BLUE, GREY = "#1f6fb2", "#9a9a9a"
matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "perch", "font.family": "sans-serif",
                            "axes.spines.top": False, "axes.spines.right": False})


def load(name):
    return json.loads((FOLDER / f"{name}.json").read_text())


def plot(name, draw, columns=1):
    figure = Figure(figsize=(8, 2.8), layout="constrained")
    draw(figure.subplots(1, columns))
    figure.savefig(FOLDER / f"{name}.svg", metadata={"Date": None})


def rates(all_axes):
    for axes, (title, delivered) in zip(all_axes, load("overload").items()):
        axes.bar_label(axes.bar(list(delivered), [pps / 1e6 for pps in delivered.values()], color=[GREY, BLUE]), fmt="%.2f")
        axes.set(title=title, ylim=(0, 1.5))
    all_axes[0].set_ylabel("million packets/s")


def handover(axes):
    prefix = "handover_pause_us_"
    runs = {int(key[len(prefix):]): each for key, each in load("results").items() if key.removeprefix(prefix).isdigit()}
    for pauses in zip(*runs.values()):
        axes.plot(list(runs), pauses, "o-", color=BLUE, alpha=0.7)
    axes.set(xscale="log", xlabel="routes", ylabel="pause, µs", ylim=(0, None), title="Handover: median of five moves, three runs")


def memory(all_axes):
    titles = {"withdrawal": "table withdrawn at 4 s", "move_away": "table moved away at 4 s", "moves": "1,000 moves, 4 hosts"}
    for axes, (name, title) in zip(all_axes, titles.items()):
        seconds, hosts = zip(*load(f"{name}-mb"))
        axes.plot(seconds, [sum(each) if name == "moves" else each[0] for each in hosts], color=BLUE)
        axes.set(title=title, xlabel="s", ylim=(0, axes.get_ylim()[1] * 1.1))
    all_axes[0].set_ylabel("resident MB")


def drains(axes):
    for name, label, color in [("four-sites", "four sites, 333 VMs, before the fixes", GREY), ("site", "one site, 85 VMs", BLUE)]:
        patching = next(step for step in load(f"../scale/{name}")["steps"] if step["step"].startswith("patch_all"))
        axes.plot([drain["at_s"] - patching["at_s"] for drain in patching["drains"]],
                  [drain["drain_s"] for drain in patching["drains"]], "o", color=color, label=label)
    axes.set(xlabel="seconds into patching", ylabel="drain of two hosts, s", ylim=(0, None))
    axes.legend()


plot("../scale/drains", drains)
plot("rates", rates, columns=3)
plot("handover", handover)
plot("memory", memory, columns=3)
