import subprocess
from pathlib import Path

HERE = Path(__file__).resolve().parent


def test_every_planted_fault_still_applies():
    """If this fails, make the same fault in the new code, and see that scripts/mutate NAME catches it."""
    done = subprocess.run([HERE.parents[1] / "scripts/mutate", "--check"], capture_output=True, text=True)
    assert done.stdout.endswith(f"\n{len(list(HERE.glob('*.patch')))} apply, 0 missed, 0 errors\n"), done.stdout + done.stderr
