"""Records a site under faults and checks the record. scripts/audit runs this."""

import argparse
import gc
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from . import plan
from .checker.record import load
from .checker.report import report
from .recorder import kit, parts, rehearsal
from .recorder.schedule import FAULTS, TOURS

INSIDE = "PERCH_AUDIT_INSIDE"


def add_schedule_options(parser):
    parser.add_argument("--minutes", type=float, default=1, help="from 10 on, there are also faults that last minutes")
    parser.add_argument("--seed", type=int, default=1, help="chooses faults and drains, and their times")
    choice = parser.add_mutually_exclusive_group()
    choice.add_argument("--only", nargs="+", choices=FAULTS, metavar="FAULT", default=[],
                        help=f"play these together every time, out of: {', '.join(FAULTS)}")
    choice.add_argument("--tour", nargs="+", choices=TOURS, metavar="EPISODE", default=[],
                        help=f"play each of these in turn, however long that takes, out of: {', '.join(TOURS)}")


def parse_arguments():
    parser = argparse.ArgumentParser(prog="scripts/audit", description="Exits 1 on a violation, 2 if it could not run.")
    add_schedule_options(parser)
    parser.add_argument("--machines", type=int, default=plan.FEWEST_MACHINES,
                        help=f"so many network namespaces; five controllers from {plan.FIVE_CONTROLLERS_FROM} on")
    parser.add_argument("--no-lab", action="store_true", help="leave out the customers that are only load")
    parser.add_argument("--direct", action="store_true", help="have sandboxes peer with the reflectors, with no borders")
    parser.add_argument("--evpn", action="store_true", help="make the switch an EVPN leaf, which learns nothing from VXLAN")
    parser.add_argument("--other-build", type=Path, metavar="FOLDER",
                        help="half of the nodes begin with the perchd there, and each changes its build whenever it starts")
    parser.add_argument("--kit", type=Path, metavar="FOLDER", help="play what `pack` made, in namespaces with its addresses")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="keep the record there, even if it is clean")
    parser.set_defaults(command=run_here)
    commands = parser.add_subparsers(title="across machines")

    packing = commands.add_parser("pack", help="make a folder with the keys and programs that the machines need")
    packing.add_argument("folder", type=Path)
    packing.add_argument("--addresses", type=lambda text: text.split(","), required=True)
    packing.add_argument("--no-lab", action="store_true")
    packing.set_defaults(command=pack)

    playing = commands.add_parser("play", help="play one machine's part; in a kit, this is ./play")
    add_schedule_options(playing)
    playing.add_argument("--kit", type=Path, required=True)
    playing.add_argument("--index", type=int, required=True, help="this machine's place in the list of addresses")
    playing.add_argument("--start", type=float, help="Unix time, at least 60 s ahead; by default it is read from stdin")
    playing.add_argument("--out", type=Path, required=True, help="for this machine's record; new for each run")
    playing.add_argument("--data", type=Path, required=True, help="for a controller's disk; new for each run")
    playing.set_defaults(command=parts.play)

    checking = commands.add_parser("check", help="judge the records of all machines, found anywhere below a folder")
    checking.add_argument("folder", type=Path)
    checking.add_argument("--faults", type=Path, metavar="FILE", help="those that were made from outside; see tests/audit/README.md")
    checking.set_defaults(command=lambda arguments: int(not judge(arguments.folder, arguments.faults)))

    arguments = parser.parse_args()
    if len(getattr(arguments, "addresses", range(arguments.machines))) < plan.FEWEST_MACHINES:
        parser.error(f"the audit needs {plan.FEWEST_MACHINES} machines or more")
    if arguments.kit and (arguments.evpn or arguments.other_build):
        parser.error("a kit has one build and no EVPN leaf")
    if arguments.evpn and arguments.direct and not arguments.no_lab:
        parser.error("the lab cannot play behind an EVPN leaf: add --no-lab, or leave out --direct")
    episodes = {name for each in arguments.tour for name in TOURS[each]}
    if arguments.command is run_here and (arguments.direct or arguments.kit) and episodes & set(TOURS["borders"]):
        parser.error("that tour needs borders")
    if arguments.command is run_here and arguments.machines != plan.IN_RACKS and episodes & set(TOURS["racks"]):
        parser.error(f"that tour needs --machines {plan.IN_RACKS}")
    return arguments


def judge(folder, faults=None):
    gc.set_threshold(1_000_000)  # a long record is millions of objects, and next to none is garbage
    return report(load(folder, faults))


def programs():
    return Path(os.environ.get("PERCH_BIN", "build/bin")).resolve()


def pack(arguments):
    made = kit.pack(arguments.folder.resolve(), programs(), arguments.addresses, not arguments.no_lab)
    for index, (name, address) in enumerate(made.layout.address.items()):
        print(f"{index:3}  {name:14}{address}")


def record(folder):
    """Runs this program again in namespaces of its own, where all that it starts ends with it."""
    as_root = ["--map-root-user"] if os.geteuid() else []
    return subprocess.run(["setpriv", "--pdeathsig", "KILL", "unshare", *as_root, "--net", "--mount-proc", "--pid",
                           "--kill-child", sys.executable, "-B", "-m", __package__, *sys.argv[1:]],
                          env=os.environ | {INSIDE: str(folder)}).returncode == 0


def run_here(arguments):
    if INSIDE in os.environ:
        return rehearsal.play(Path(os.environ[INSIDE]), programs(), arguments)
    folder = (arguments.keep or Path(tempfile.mkdtemp(prefix="perch-audit-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()) or not record(folder):
        print(f"the audit could not run; see {folder}, which must start empty", file=sys.stderr)
        return 2
    clean = judge(folder)
    if clean and not arguments.keep:
        shutil.rmtree(folder)
    else:
        print(f"the record is in {folder}")
    return 0 if clean else 1


os.environ["PATH"] += ":/usr/sbin:/sbin"  # an ordinary user's lacks ethtool, nft and bird
given = parse_arguments()
sys.exit(given.command(given))
