import os
import re
import shutil
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]


def run(*command, **options):
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout + done.stderr


def test_the_unit_is_sound_and_unprivileged(package, tmp_path):
    root = tmp_path / "root"
    run("dpkg-deb", "--extract", package("deb"), root)
    shutil.copytree("/lib/systemd/system", root / "usr/lib/systemd/system", symlinks=True, dirs_exist_ok=True,
                    ignore=shutil.ignore_patterns("*.service", "*.wants", "*.d"))
    for role in ("host", "io", "controller"):
        assert run("systemd-analyze", "verify", f"--root={root}", "--man=no", f"perchd@{role}.service") == ""
    unit = (root / "usr/lib/systemd/system/perchd@.service").read_text().splitlines()
    assert {"User=perch", "CapabilityBoundingSet=", "NoNewPrivileges=yes"} <= set(unit)
    drop_ins = [str(file.relative_to(root)) for file in root.rglob("perchd@*.d/*")]
    assert drop_ins == ["usr/lib/systemd/system/perchd@io.service.d/fast-path.conf"]


def system_calls(*names):
    """The calls that systemd means by these names of calls and of groups."""
    calls = {name for name in names if not name.startswith("@")}
    for group in set(names) - calls:
        listing = run("systemd-analyze", "syscall-filter", "--no-pager", group, env={**os.environ, "SYSTEMD_COLORS": "0"})
        calls |= system_calls(*re.findall(r"^ +(@?[\w-]+)$", listing, re.M))
    return calls


def test_the_unit_allows_the_system_calls_that_perchd_takes_from_the_c_library():
    unit = (ROOT / "packaging/perchd@.service").read_text()
    allowed = system_calls("@default", *" ".join(re.findall(r"^SystemCallFilter=(.*)", unit, re.M)).split())
    for setting, refused in {"ProtectClock": "@clock", "ProtectKernelModules": "@module", "PrivateDevices": "@raw-io"}.items():
        if f"{setting}=yes" in unit.splitlines():
            allowed -= system_calls(refused)

    perchd = Path(os.environ.get("PERCH_BIN", "build/bin")) / "perchd"
    functions = re.findall(r" U (\w+)@GLIBC_", run("nm", "--dynamic", "--undefined-only", perchd))
    named_otherwise = {"ntp_adjtime": "clock_adjtime", "ntp_gettime": "clock_adjtime", "adjtimex": "clock_adjtime"}
    needed = {named_otherwise.get(name, name) for name in functions} & system_calls("@known")
    assert "sendmmsg" in needed
    assert needed - allowed - {"syscall"} == set()  # that function makes any call, and says nothing of which


def test_the_tarball_needs_only_the_c_library(package, tmp_path):
    run("tar", "-C", tmp_path, "-xf", package("tarball"))
    [root] = (path for path in tmp_path.iterdir() if path.is_dir())
    for program in ("perch", "perchd", "perch-lab", "etcd"):
        for line in run("ldd", root / "bin" / program).splitlines():
            assert "=>" not in line or str(root) in line or line.split(".")[0].strip() in ("libc", "libm"), line
    assert run(root / "bin/perchd", "--version").startswith("perchd ")
