import os
import subprocess
from pathlib import Path

import pytest


@pytest.fixture
def package(tmp_path):
    """Makes the package in the given form, and returns its file."""
    script = Path(__file__).parents[2] / "scripts/package"
    environment = {"PERCH_BIN": "build/bin", **os.environ, "PERCH_DIST": str(tmp_path)}
    return lambda form: Path(subprocess.check_output([script, form], env=environment, text=True).splitlines()[-1])
