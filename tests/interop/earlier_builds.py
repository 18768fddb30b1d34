"""The programs of earlier commits. Building one takes minutes, so a test that needs one is marked `long`."""

import subprocess
from pathlib import Path

RELEASE_0_1 = "a1e777d"
FIRST_OF_FORMAT_5 = "232c471"
RELEASE_0_2 = "9a66ff08"


def programs_of(commit):
    """The folder with that commit's perchd and perch."""
    script = Path(__file__).parents[2] / "scripts/build-commit"
    return Path(subprocess.check_output([script, commit], text=True).strip())
