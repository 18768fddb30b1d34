"""Plays a scenario with perch-lab, and returns its report."""

import json
import os
import shutil
import subprocess

from world import BIN


def play(folder, scenario, first_perchd=None):
    """With `first_perchd`, each node runs that program until it is restarted."""
    lab = BIN / "perch-lab"
    if first_perchd:
        (folder / "bin").mkdir()
        lab = shutil.copy(lab, folder / "bin")
        os.symlink(BIN / "perch", folder / "bin/perch")
        (folder / "bin/perchd").write_text(f"""#!/bin/sh
            mark={folder}/bin/started-$(echo "$*" | cksum | cut -d' ' -f1)
            [ -e $mark ] && exec {BIN}/perchd "$@"
            touch $mark
            exec {first_perchd} "$@"
            """)
        (folder / "bin/perchd").chmod(0o755)
    (folder / "scenario.yaml").write_text(scenario)
    subprocess.run([lab, "run", "scenario.yaml", "--report", "report.json", "--logs", "logs", "--no-pin"], cwd=folder,
                   timeout=480)
    return json.loads((folder / "report.json").read_text())
