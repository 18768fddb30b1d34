"""Records a site under faults and checks the record. scripts/audit runs this."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from .checker import report
from .checker.record import load
from .recorder.session import Session

INSIDE = "PERCH_AUDIT_INSIDE"


def parse_arguments():
    parser = argparse.ArgumentParser(prog="scripts/audit", description="Exits 1 on a violation, 2 if it could not run.")
    parser.add_argument("--minutes", type=float, default=1, help="from 10 on, all hosts are also killed for 130 s")
    parser.add_argument("--seed", type=int, default=1, help="chooses faults and drains; timing is the machine's")
    parser.add_argument("--only", nargs="+", metavar="FAULT", help="play these faults together every time, such as: pause")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="keep the record there, even if it is clean")
    parser.add_argument("--check", type=Path, metavar="FOLDER", help="only check a record that was kept")
    return parser.parse_args()


def record(folder):
    """Runs this program again in namespaces of its own, where all that it starts ends with it."""
    as_root = ["--map-root-user"] if os.geteuid() else []
    return subprocess.run(["setpriv", "--pdeathsig", "KILL", "unshare", *as_root, "--net", "--mount-proc", "--pid",
                           "--kill-child", sys.executable, "-B", "-m", __package__, *sys.argv[1:]],
                          env=os.environ | {INSIDE: str(folder)}).returncode == 0


def main():
    os.environ["PATH"] += ":/usr/sbin:/sbin"  # an ordinary user's lacks ethtool, nft and bird
    arguments = parse_arguments()
    if INSIDE in os.environ:
        programs = Path(os.environ.get("PERCH_BIN", "build/bin")).resolve()
        Session(programs, Path(os.environ[INSIDE]), arguments.seed).record(arguments.minutes, arguments.only)
        return 0
    folder = (arguments.check or arguments.keep or Path(tempfile.mkdtemp(prefix="perch-audit-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    if not arguments.check and not record(folder):
        print(f"the audit could not run; see {folder}/logs", file=sys.stderr)
        return 2
    clean = report(load(folder))
    if clean and not arguments.check and not arguments.keep:
        shutil.rmtree(folder)
    else:
        print(f"the record is in {folder}")
    return 0 if clean else 1


sys.exit(main())
