import argparse
import json
import os
import statistics
import sys

from .run import BUILD, Run, all_measurements


def parse_options():
    parser = argparse.ArgumentParser(prog="scripts/bench", description="Measures Perch beside its peers.")
    parser.add_argument("--only", metavar="KEY,...", help="these keys or measurements, and what they need")
    parser.add_argument("--runs", type=int, default=3, metavar="N")
    parser.add_argument("--seed", type=int, default=1, help="of the first run; each later run takes the next")
    parser.add_argument("--brief", action="store_true", help="play 10 s of each scenario, with its step at 2 s")
    parser.add_argument("--out", default=BUILD / "bench.json", metavar="FILE")
    parser.add_argument("--list", action="store_true", help="name the measurements and their keys")
    return parser, parser.parse_args()


def choose(parser, only, measurements):
    if not only:
        return [name for name, module in measurements.items() if not getattr(module, "OPTIONAL", False)]
    chosen = []
    for word in only.split(","):
        found = [name for name, module in measurements.items() if word == name or word in module.KEYS]
        chosen += found or parser.error(f"nothing measures '{word}'; try --list")
    return chosen


def summarise(runs):
    """Each key's median at the top level, and every run beneath."""
    keys = dict.fromkeys(key for run in runs for key in run.figures)
    every = {key: [run.figures[key] for run in runs if key in run.figures] for key in keys}
    failures = [{"run": run.number, "measurement": name, "why": why} for run in runs for name, why in run.failures.items()]
    medians = {key: statistics.median(figures) for key, figures in every.items()}
    setting = {"seeds": [run.seed for run in runs], "brief": runs[0].brief, "cores": os.cpu_count()}
    return medians | {"runs": every, "failures": failures} | setting


def number(figure):
    return f"{figure:,.0f}" if abs(figure) >= 1000 else f"{figure:.3g}"


def show(summary, goals):
    for key, figures in summary["runs"].items():
        goal = goals.get(key)
        verdict = f"{'met' if goal.met_by(summary[key]) else 'MISSED'}: {goal}" if goal else ""
        print(f"{key:34} {number(summary[key]):>10}  {verdict:28} ({', '.join(map(number, figures))})")
    for failure in summary["failures"]:
        print("run {run} of {measurement} does not count: {why}".format(**failure))


def main():
    parser, options = parse_options()
    measurements = all_measurements()
    if options.list:
        for name, module in measurements.items():
            print(f"{name}{' (on request)' if getattr(module, 'OPTIONAL', False) else ''}: {', '.join(module.KEYS)}")
        return 0
    chosen = choose(parser, options.only, measurements)
    runs = []
    for index in range(options.runs):
        runs.append(Run(index + 1, options.seed + index, BUILD / "bench-logs" / f"run-{index + 1}", options.brief))
        for name in chosen:
            runs[-1].make(name)
            with open(options.out, "w") as out:
                json.dump(summarise(runs), out, indent=1)
    summary = summarise(runs)
    show(summary, {key: goal for module in measurements.values() for key, goal in module.KEYS.items()})
    return 1 if summary["failures"] else 0


sys.exit(main())
