"""A kit is a folder that every machine has: the addresses, the site's keys and, for bare machines, all programs."""

import json
import os
import shutil
import sys
import sysconfig
import tempfile
from pathlib import Path

from .. import plan
from .machines import run
from .routers import FRR_BGPD

SITE_NAME = "site-0"  # as the lab calls its first
TOOLS = ["bird", "birdc", "dumpcap", "bridge", "ethtool", "etcdctl"]
OF_THE_C_LIBRARY = ("libc.", "libm.", "libdl.", "librt.", "libpthread.", "libresolv.")
PLAY = """#!/bin/sh
kit=$(dirname "$(readlink -f "$0")")
export PATH="$kit/bin:$PATH" LD_LIBRARY_PATH="$kit/lib" PYTHONHOME="$kit" PYTHONPATH="$kit"
exec "$kit/bin/python3" -B -m audit play --kit "$kit" "$@"
"""


class Kit:
    def __init__(self, folder):
        facts = json.loads((folder / "kit.json").read_text())
        self.folder, self.keys, self.programs = folder, folder / "site", folder / facts["programs"]
        self.addresses, self.with_load, self.admin = facts["addresses"], facts["with_load"], facts["admin"]
        self.with_borders, self.with_evpn = facts["with_borders"], facts["with_evpn"]
        self.with_lab, self.with_crowd = self.with_load and not self.with_borders, self.with_load and self.with_borders
        self.builds = [self.programs, folder / facts["other_build"]]
        self.layout = plan.Layout(self.addresses)


def make(folder, programs, addresses, with_load, with_borders=False, with_evpn=False, other_build=None):
    """`programs` is where Perch's are, seen from the folder."""
    import yaml  # here, as bare machines have only Python's own library

    layout = plan.Layout(addresses)
    folder.mkdir(parents=True, exist_ok=True)
    places = [word for name in layout.nodes for word in (
        f"--{name.split('-')[0]}", f"{name}={layout.address[name]}@{layout.rack.get(name, '')}".rstrip("@"))]
    run(folder / programs / "perch", "init", folder / "site", "--site", SITE_NAME, *places)
    run("g++", "-std=c++20", "-O2", "-shared", "-fPIC", "-o", folder / "wall_clock.so",
        Path(__file__).with_name("wall_clock.cc"))
    admin = yaml.safe_load((folder / "site" / "admin.yaml").read_text())["sites"][0]
    (folder / "kit.json").write_text(json.dumps(
        {"programs": str(programs), "addresses": addresses, "with_load": with_load, "admin": admin, "with_evpn": with_evpn,
         "with_borders": with_borders, "other_build": str(other_build.resolve() if other_build else programs)}))
    return Kit(folder)


def pack(folder, programs, addresses, with_lab):
    """A kit that needs only Debian 12's essential packages."""
    folder.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as dist:
        run("env", f"PERCH_BIN={programs}", f"PERCH_DIST={dist}", "scripts/package", "tarball")
        run("tar", "-C", folder, "--strip-components=1", "--exclude=share", "-xf", next(Path(dist).iterdir()))
    library = Path(sysconfig.get_path("stdlib"))
    shutil.copytree(library, folder / "lib" / library.name, ignore=shutil.ignore_patterns("test", "config-*", "_tkinter*"))
    shutil.copytree(Path(__file__).parents[1], folder / "audit")
    tools = {name: shutil.which(name) for name in TOOLS} | {"python3": sys.executable, "frr-bgpd": FRR_BGPD}
    for name, path in tools.items():
        shutil.copy(path, folder / "bin" / name)
    for words in map(str.split, run("ldd", *tools.values(), *folder.glob("lib/*/lib-dynload/*.so")).splitlines()):
        if words[1:2] == ["=>"] and not words[0].startswith(OF_THE_C_LIBRARY) and not (folder / "lib" / words[0]).exists():
            shutil.copy(words[2], folder / "lib" / words[0])
    (folder / "play").write_text(PLAY)
    os.chmod(folder / "play", 0o755)
    return make(folder, Path("bin"), addresses, with_lab)
