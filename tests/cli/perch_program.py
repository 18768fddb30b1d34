"""Runs the real `perch`."""

import json
import os
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]
BIN = Path(os.environ.get("PERCH_BIN", ROOT / "build/bin"))


class Perch:
    def __init__(self, api=""):
        self.environment = {**os.environ, "PERCH_API": api}

    def command(self, *arguments):
        return [BIN / "perch", *map(str, arguments)]

    def __call__(self, *arguments, exits=0, stdin=""):
        result = subprocess.run(self.command(*arguments), env=self.environment, input=stdin, capture_output=True,
                                text=True, timeout=300)
        assert exits is None or result.returncode == exits, result.stdout + result.stderr
        return result

    def json(self, *arguments, **options):
        return json.loads(self(*arguments, "--json", **options).stdout)
