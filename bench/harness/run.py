import importlib
import os
import pkgutil
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build"
BIN = Path(os.environ.get("PERCH_BIN", BUILD / "bin")).resolve()  # to measure another commit's programs


class Invalid(Exception):
    """The run went wrong, so its figures do not count."""


def all_measurements():
    """The modules of bench/measurements, by name."""
    names = sorted(module.name for module in pkgutil.iter_modules([str(ROOT / "bench/measurements")]))
    return {name: importlib.import_module(f"measurements.{name}") for name in names}


class Run:
    """One pass over the measurements, each made at most once. `folder` is for logs, and outlives the run."""

    def __init__(self, number, seed, folder, brief):
        self.number = number
        self.seed = seed
        self.folder = folder
        self.brief = brief
        self.figures = {}
        self.failures = {}
        self._made = set()
        folder.mkdir(parents=True, exist_ok=True)

    def figure(self, key):
        """Another measurement's figure in this same run, such as a peer's. It is measured now if need be."""
        name = next(name for name, module in all_measurements().items() if key in module.KEYS)
        self.make(name)
        if key not in self.figures:
            raise Invalid(f"{key} could not be measured")
        return self.figures[key]

    def make(self, name):
        if name in self._made:
            return
        self._made.add(name)
        started = time.monotonic()
        try:
            self.figures |= all_measurements()[name].measure(self)
        except Invalid as failure:
            self.failures[name] = str(failure)
        outcome = self.failures.get(name, "done")
        print(f"run {self.number}, {name}, {time.monotonic() - started:.0f} s: {outcome}", file=sys.stderr)
