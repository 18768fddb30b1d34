"""Runs the real `perch`."""

import contextlib
import json
import os
import re
import signal
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]
BIN = Path(os.environ.get("PERCH_BIN", ROOT / "build/bin"))


class Perch:
    def __init__(self, context="/no/such/file", api=""):
        self.environment = {**os.environ, "PERCH_CONFIG": str(context), "PERCH_API": api}

    def command(self, *arguments):
        return [BIN / "perch", *map(str, arguments)]

    def __call__(self, *arguments, exits=0, stdin=""):
        result = subprocess.run(self.command(*arguments), env=self.environment, input=stdin, capture_output=True,
                                text=True, timeout=300)
        assert exits is None or result.returncode == exits, result.stdout + result.stderr
        return result

    def json(self, *arguments, **options):
        return json.loads(self(*arguments, "--json", **options).stdout)


@contextlib.contextmanager
def running_lab(scenario, environment=None):
    """Yields a Perch for the site of `perch-lab up`. Linux shares the cores among sessions, so it gets its own."""
    with subprocess.Popen([BIN / "perch-lab", "up", scenario, "--no-pin"], stdout=subprocess.PIPE, text=True,
                          env=environment, start_new_session=True) as lab:
        try:
            yield Perch(next(found[1] for line in lab.stdout if (found := re.search(r"PERCH_CONFIG=(\S+)", line))))
        finally:
            lab.send_signal(signal.SIGINT)
            print(lab.communicate(timeout=120)[0])
