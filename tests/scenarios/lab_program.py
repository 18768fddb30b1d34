"""Runs the real `perch-lab`."""

import json
import os
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]
BIN = Path(os.environ.get("PERCH_BIN", ROOT / "build/bin"))
FILES = Path(__file__).parent / "files"


class Lab:
    """One perch-lab process, whose temporary files and report go to `folder`."""

    def __init__(self, folder, *arguments, before=()):
        self.temporary = folder / "tmp"
        self.temporary.mkdir(parents=True, exist_ok=True)
        self.lines = []
        self.process = subprocess.Popen([*before, BIN / "perch-lab", *map(str, arguments)], cwd=folder, text=True,
                                        env={**os.environ, "TMPDIR": str(self.temporary)},
                                        stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.folder = folder

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.finish()
        print(self.output)

    @property
    def output(self):
        return "".join(self.lines)

    def wait_for(self, text):
        """The next line that has `text` in it."""
        for line in self.process.stdout:
            self.lines.append(line)
            if text in line:
                return line
        raise AssertionError(f"it ended without saying '{text}'")

    def finish(self):
        self.lines += self.process.stdout.readlines()
        return self.process.wait()

    def report(self):
        """Also checks that the exit code and the last line agree with it."""
        code = self.finish()
        report = json.loads((self.folder / "report.json").read_text())
        assert (code, self.lines[-1].split()[0]) == ((0, "PASSED") if report["ok"] else (1, "FAILED"))
        return report

    def daemons(self):
        """The command line of every process that it started and that still runs, by process id."""
        found = {}
        for file in Path("/proc").glob("[0-9]*/cmdline"):
            try:
                words = file.read_bytes().decode(errors="replace").split("\0")
            except OSError:
                continue
            if any(str(self.temporary) in word for word in words):
                found[int(file.parent.name)] = " ".join(words)
        return found

    def daemon(self, name):
        return next(pid for pid, words in self.daemons().items() if f"/{name}.yaml" in words)


def start(folder, scenario, *options):
    """`scenario` is a file, or the text of one."""
    if isinstance(scenario, str):
        (folder / "scenario.yaml").write_text(scenario)
        scenario = folder / "scenario.yaml"
    return Lab(folder, "run", scenario, "--report", "report.json", "--no-pin", *options)


def play(folder, scenario, *options):
    with start(folder, scenario, *options) as lab:
        return lab.report()


def broken(report):
    return {violation["promise"] for violation in report["violations"]}
