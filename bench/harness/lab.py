"""Plays scenarios in perch-lab, which checks every packet and route."""
import json
import subprocess

import yaml

from .run import BIN, ROOT, Invalid


def scenario(name):
    """A file of scenarios/, to play or to alter first."""
    return yaml.safe_load((ROOT / "scenarios" / f"{name}.yaml").read_text())


def start(run, document, *options):
    """Starts a lab with the run's seed. Its files in the run's folder are named after the scenario."""
    stem = run.folder / document["name"]
    stem.with_suffix(".yaml").write_text(yaml.safe_dump(document, sort_keys=False))
    stem.with_suffix(".json").unlink(missing_ok=True)
    command = [BIN / "perch-lab", "run", f"{stem}.yaml", "--report", f"{stem}.json", "--seed", run.seed, *options]
    with stem.with_suffix(".log").open("w") as log:
        return subprocess.Popen(map(str, command), stdout=log, stderr=log)


def finish(run, document, lab, must_pass=True):
    """Waits for a lab, and returns its report."""
    lab.wait()
    stem = run.folder / document["name"]
    if not stem.with_suffix(".json").exists() or (must_pass and lab.returncode != 0):
        raise Invalid(f"{document['name']}: {stem.with_suffix('.log').read_text().splitlines()[-1]}")
    return json.loads(stem.with_suffix(".json").read_text())


def play(run, document, *options, must_pass=True):
    return finish(run, document, start(run, document, *options), must_pass)
