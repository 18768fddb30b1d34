"""The programs of earlier commits. Building one takes minutes, so a test that needs one is marked `long`."""

import subprocess
from pathlib import Path

RELEASE_0_1 = "a1e777d"
RELEASE_0_2 = "9a66ff08"  # only for what it has stored
RELEASE_0_2_1 = "af2ea8cd"
LAST_RELEASE = "2e35e728"  # 0.3.0


def programs_of(commit):
    """The folder with that commit's perchd and perch."""
    script = Path(__file__).parents[2] / "scripts/build-commit"
    return Path(subprocess.check_output([script, commit], text=True).strip())
