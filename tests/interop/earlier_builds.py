"""The programs of earlier commits. Building one takes minutes, so a test that needs one is marked `long`."""

import subprocess
from pathlib import Path

RELEASE_0_1 = "a1e777d"
RELEASE_0_2 = "9a66ff08"  # only for what it has stored
LAST_RELEASE = "af2ea8cd"  # 0.2.1


def programs_of(commit):
    """The folder with that commit's perchd and perch."""
    script = Path(__file__).parents[2] / "scripts/build-commit"
    return Path(subprocess.check_output([script, commit], text=True).strip())
