"""docs/tutorial.md works when it is typed into the shell that examples/tutorial opens."""

import os
import subprocess
from pathlib import Path

import pytest
from guide import follow, steps
from world import BIN

ROOT = Path(__file__).parents[2]
ROUTERS_VIEW = {"bird": ("london birdc show protocols", "perch BGP ... Established"),
                "frr": ("london vtysh -c 'show bgp summary'", "10.0.1.1 4 64500 ... 1 2 N/A")}


@pytest.mark.parametrize("daemon", ROUTERS_VIEW)
def test_the_tutorial_can_be_followed(daemon):
    page = (ROOT / "docs/tutorial.md").read_text()
    command = ["timeout", "--signal=KILL", "300", ROOT / "examples/tutorial", daemon]
    with subprocess.Popen(command, env={**os.environ, "PERCH_BIN": str(BIN)}, text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as shell:
        def run(script):
            print(f"set -e\n{{ {script}\n}} </dev/null\necho END OF STEP", file=shell.stdin, flush=True)
            output = ""
            while (line := shell.stdout.readline()) != "END OF STEP\n":
                assert line, f"the shell ended in\n{script}\n{output}"
                output += line
            return output

        for script, shown in steps(page):
            follow(run, script, shown)
        script, shown = ROUTERS_VIEW[daemon]
        assert f"`{script}`" in page
        follow(run, script, shown)
    assert shell.returncode == 0
