"""A real MPLS router: this machine's FRR on Debian's own kernel, which has MPLS and VRFs, under QEMU.

Its port `core` is on the core circuit. Its other ports, `ce0` and so on, are plugged into machines of the world.
"""

import base64
import json
import os
import re
import select
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from world import ENVIRONMENT, Machine

DAEMONS = ("zebra", "staticd", "bfdd", "bgpd")
MODULES = ("virtio_pci", "virtio_net", "mpls_router", "mpls_iptunnel", "mpls_gso", "vrf")
# One thread emulates the whole router, its BFD included, so that must never wait behind the test's other processes.
*OTHER_CORES, EMULATORS_CORE = sorted(os.sched_getaffinity(0))
PORTS = ("core", "ce0", "ce1")
INIT = f"""#!/bin/busybox sh
/bin/busybox mkdir -p /proc /sys /dev /tmp /var/tmp /var/run/frr /etc/frr /etc/pam.d /applets
/bin/busybox --install -s /applets
export PATH=/bin:/applets
mount -t proc proc /proc; mount -t sysfs sysfs /sys; mount -t devtmpfs dev /dev
echo root:x:0:0::/: > /etc/passwd; printf 'root:x:0:\\nfrrvty:x:0:root\\n' > /etc/group; touch /etc/frr/vtysh.conf
printf '%s required pam_permit.so\\n' auth account > /etc/pam.d/frr
depmod; modprobe -a {" ".join(MODULES)}
sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.mpls.platform_labels=1048575
sysctl -qw net.ipv6.conf.default.accept_dad=0 net.ipv6.conf.all.accept_dad=0
ip link set lo up
number=0; for port in {" ".join(PORTS)}; do
  sysctl -qw net.ipv6.conf.eth$number.accept_dad=0; ip link set eth$number name $port up; number=$((number + 1))
done
for daemon in {" ".join(DAEMONS)}; do $daemon -d -u root -g root -P 0 -f /dev/null --log file:/tmp/$daemon.log; done
stty raw -echo
echo "status 0."
while read -r script; do
  echo "$script" | base64 -d > /tmp/script; sh -e /tmp/script </dev/null 2>&1; echo "status $?."
done
"""


def build_image(folder: Path) -> Path:
    """Returns the kernel, and leaves its first and only file system in `folder`."""
    scripts = Path(__file__).parents[2] / "scripts"
    debian = Path(subprocess.check_output([scripts / "debian-kernel"], text=True).strip())
    root = folder / "root"
    programs = [str(shutil.which(name)) for name in ("busybox", "ip", "vtysh")]
    programs += [f"/usr/lib/frr/{name}" for name in DAEMONS]
    pam = str(next(Path("/lib").glob("*/security/pam_permit.so")))
    libraries = [pam, *re.findall(r"/\S+\.so\S*", subprocess.check_output(["ldd", *programs], text=True))]
    files = {Path("bin", Path(each).name): Path(each) for each in programs}
    files |= {Path(each[1:]): Path(each) for each in libraries}
    for module in debian.glob("**/*.ko*"):
        if re.match(r"virtio|mpls_|vrf\.|ip_tunnel\.|(net_)?failover", module.name):
            files[Path(str(module.relative_to(debian)).removeprefix("usr/"))] = module
    for name, source in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, root / name)
    (root / "init").write_text(INIT)
    (root / "init").chmod(0o755)
    subprocess.run("find . | cpio --quiet -o -H newc -R 0:0 > ../initrd", shell=True, cwd=root, check=True)
    shutil.rmtree(root)
    return next(debian.glob("boot/vmlinuz-*"))


class MplsRouter:
    """`switch` bridges it to the device `circuit`. It boots in the background, and the first command waits for that."""

    def __init__(self, switch: Machine, circuit: str, number: int) -> None:
        self.switch, self.mac = switch, f"02:00:00:00:{number:02x}:00"
        kernel = build_image(switch.folder)
        cards = []
        for index, port in enumerate(PORTS):
            switch.run(f"ip tuntap add {port} mode tap")
            cards.append(f"-netdev tap,id={port},ifname={port},script=no,downscript=no,vnet_hdr=off "
                         f"-device virtio-net-pci,netdev={port},mac={self.mac[:-1]}{index},romfile=")
        switch.run(f"""ip link add name lan up type bridge
            ip link set {circuit} master lan
            ip link set core mtu 9000 master lan up""")
        # Without RDRAND, a daemon stalls for a second when it first needs a random number.
        self._qemu = subprocess.Popen(
            switch.command(f"exec taskset -c {EMULATORS_CORE} "
                           "qemu-system-x86_64 -accel tcg -cpu qemu64,+rdrand -m 512 -nodefaults "
                           f"-display none -no-reboot -serial stdio -kernel {kernel} -initrd initrd "
                           f"-append 'console=ttyS0 quiet loglevel=1 panic=-1 mitigations=off' {' '.join(cards)}"),
            env=ENVIRONMENT, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, start_new_session=True)
        self._has_booted = False

    def _read_answer(self) -> tuple[str, int]:
        assert self._qemu.stdout
        output, deadline = b"", time.monotonic() + 180
        while not (end := re.search(rb"status (\d+)\.\n$", output[-20:])):
            is_ready = select.select([self._qemu.stdout], [], [], max(deadline - time.monotonic(), 0))[0]
            more = self._qemu.stdout.read(65536) if is_ready else b""
            if not more:
                raise RuntimeError(f"the router has stopped answering:\n{output.decode(errors='replace')}")
            output += more
        with open(self.switch.folder / "console.log", "ab") as log:
            log.write(output)
        return output[:-len(end[0])].decode(errors="replace"), int(end[1])

    def run(self, script: str, check: bool = True) -> str:
        assert self._qemu.stdin
        if not self._has_booted:
            self._read_answer()
            self._has_booted = True
            (self.switch.folder / "initrd").unlink()
        self._qemu.stdin.write(base64.b64encode(script.encode()) + b"\n")
        output, status = self._read_answer()
        assert status == 0 or not check, f"{script}\n{output}"
        return output

    def configure(self, config: str) -> None:
        self.run(f"cat > /tmp/config <<'END'\n{config}\nEND\nvtysh -f /tmp/config")

    def show(self, what: str) -> Any:
        return json.loads(self.run(f"vtysh -c 'show {what} json'"))

    def plug(self, port: str, machine: Machine, device: str) -> None:
        """The other end of that port becomes a device of that machine."""
        self.run("true")  # QEMU has opened it
        self.switch.run(f"ip link set {port} netns {machine.name} name {device}")
        machine.run(f"ip link set {device} up")

    def freeze(self) -> None:
        """Its links stay up, so only its silence shows that it has died."""
        os.killpg(self._qemu.pid, signal.SIGSTOP)

    def close(self) -> None:
        os.killpg(self._qemu.pid, signal.SIGKILL)
        self._qemu.communicate()
