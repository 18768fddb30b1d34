"""The routers under test. Each takes the router's end of a Wire, until the stack is closed."""

import json
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from . import feeder, site, trunk
from .wire import Namespace, Wire, threads_of, vxlan


def start_linux(stack: ExitStack, wire: Wire, customers: Iterable[int], full_table: Sequence[str] = ()) -> None:
    """A namespace for each customer, which costs a packet less than a VRF or a rule does."""
    for customer in customers:
        router = Namespace(stack)
        with router.entered():
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for side in site.SIDES:
            vni = site.vni_of(customer, side)
            wire.gate.ip(vxlan(f"v{side}", site.mac_of(customer), vni, site.GATE, site.SWITCH, router))
            router.ip(f"addr add {site.own_address(customer, side)}/30 dev v{side}", f"link set v{side} up",
                      f"neigh add {site.router_address(customer, side)} lladdr {site.ROUTER_MAC} dev v{side}")
        prefixes = site.SMALL_TABLE if customer else sorted(full_table)
        router.ip(*(f"route add {prefix} via {site.router_address(customer, 1)}" for prefix in prefixes))


def start_ovs(stack: ExitStack, wire: Wire, core: int) -> list[int]:
    """Its user-space datapath on AF_XDP, with a flow for each customer and no routes. Returns its busy thread."""
    folder = stack.enter_context(TemporaryDirectory())
    where = f"OVS_RUNDIR={folder}"
    wire.gate.run(f"ip addr flush dev {wire.gate_device}; ovsdb-tool create {folder}/db")
    wire.gate.start(stack, f"env {where} ovsdb-server {folder}/db --remote=punix:db.sock -vconsole:off")
    wire.gate.run(f"{where} ovs-vsctl -t 20 --retry --no-wait init -- set o . other_config:pmd-cpu-mask={1 << core:x}")
    switch = wire.gate.start(stack, f"env {where} ovs-vswitchd --pidfile -vconsole:off")
    flows = (f"ip,tun_id={site.vni_of(i, 0)},actions=dec_ttl,mod_dl_src:{site.mac_of(i)},mod_dl_dst:{site.ROUTER_MAC},"
             f"set_field:{site.vni_of(i, 1)}->tun_id,in_port\n" for i in site.LOADED)
    wire.gate.run(f"""export {where}
        ovs-vsctl -t 20 add-br phy -- set bridge phy datapath_type=netdev other_config:hwaddr={site.GATE_MAC} \
          -- add-port phy {wire.gate_device} -- set interface {wire.gate_device} type=afxdp options:xdp-mode=native \
          -- set interface phy mtu_request=1600 -- set interface {wire.gate_device} mtu_request=1600 \
          -- add-br pe -- set bridge pe datapath_type=netdev \
          -- add-port pe vx -- set interface vx type=vxlan options:remote_ip={site.SWITCH} options:key=flow
        ip addr add {site.GATE}/24 dev phy; ip link set phy up; sleep 0.5
        ovs-appctl tnl/neigh/set phy {site.SWITCH} {site.SWITCH_MAC}
        ovs-ofctl add-flows pe -""", "".join(flows))
    return threads_of(switch.pid, "pmd-c")


class Perch:
    """A controller, two hosts and one I/O node, as shipped."""

    ADDRESSES = {"controller-0": "198.18.2.4", "host-0": "198.18.2.2", "host-1": "198.18.2.3", "io-0": site.GATE}

    def __init__(self, stack: ExitStack, wire: Wire, programs: Path, logs: Path, fast_path: str):
        self._stack, self._wire, self._programs = stack, wire, programs
        self._folder = folder = stack.enter_context(TemporaryDirectory(ignore_cleanup_errors=True))
        self._inside = inside = Namespace(stack)
        wire.gate.ip(f"link add fabric mtu 9000 type veth peer name fabric netns {inside.path} mtu 9000",
                     "addr add 198.18.2.1/24 dev fabric", "link set fabric up")
        inside.ip(*(f"addr add 198.18.2.{i}/24 dev fabric" for i in (2, 3, 4)), "link set fabric up", "link set lo up",
                  f"route add {site.GATE} via 198.18.2.1")
        nodes = " ".join(f"--{name[:-2]} {name}={address}" for name, address in self.ADDRESSES.items())
        inside.run(f"""{programs}/perch init {folder}/site --site bench {nodes} 2>&1
            echo data_dir: {folder}/data >>{folder}/site/controller-0/node.yaml
            echo fast_path: {fast_path} >>{folder}/site/io-0/node.yaml""")
        self._nodes: dict[str, subprocess.Popen[str]] = {}
        for name in self.ADDRESSES:
            log = stack.enter_context((logs / f"gate-{fast_path}-{name}.log").open("w"))
            command = f"{programs}/perchd {name[:-2]} --config {folder}/site/{name}/node.yaml"
            self._nodes[name] = (wire.gate if name == "io-0" else inside).start(stack, command, stderr=log)
        self._wait_for("nodes", lambda answer: sum(node["state"] == "up" for node in answer["nodes"]) == 4)

    def threads(self) -> list[int]:
        """Of the I/O node and the hosts."""
        return [thread for name in ("io-0", "host-0", "host-1") for thread in threads_of(self._nodes[name].pid)]

    def add_customers(self, numbers: Sequence[int], rate_kbps: int = 0, is_tagged: bool = False) -> None:
        if is_tagged:
            trunk.add_routers(self._stack, self._wire)
        else:
            self._wire.add_routers(self._wire.switch, set(numbers) & set(site.LOADED), 1)  # which answer ARP
        customers = [customer(number, rate_kbps, is_tagged) for number in numbers]
        core = {"vni": 100, "switches": [site.SWITCH], "subnet": "100.64.0.0/16",
                "sandbox_addresses": "100.64.128.0/17", "mtu": 1550}
        document = {"site": {"name": "bench", "asn": 64500, "core": core}, "customers": customers}
        self._perch("apply --wait -f -", stdin=json.dumps(document))

    def feed(self, steady: Sequence[str], churned: Sequence[str]) -> feeder.Feeder:
        self._wire.switch.run(f"ethtool -K vx{site.vni_of(0, 1)} tx off 2>&1", check=False)  # a trunk has none
        with self._wire.switch.entered():
            connection = self._stack.enter_context(socket.create_connection((site.own_address(0, 1), 179)))
        router = feeder.Feeder(connection, steady, churned)
        self._wait_for("get customer c0", lambda answer: answer["routes"] >= len(steady) and answer["shadow_in_step"])
        return router

    def _perch(self, arguments: str, stdin: str = "", check: bool = True) -> str:
        command = f"{self._programs}/perch --config {self._folder}/site/admin.yaml {arguments} 2>&1"
        return self._inside.run(command, stdin, check)

    def _wait_for(self, question: str, is_done: Callable[[Any], object]) -> None:
        for _ in range(300):
            with suppress(ValueError, KeyError):
                if is_done(json.loads(self._perch(f"{question} --json", check=False))):
                    return
            time.sleep(0.2)
        raise TimeoutError(self._perch(question, check=False))


def circuit(number: int, side: int, rate_kbps: int, is_tagged: bool) -> dict[str, object]:
    config: dict[str, object] = {"name": f"s{side}", "vni": site.vni_of(number, side), "switches": [site.SWITCH],
                                 "addresses": [f"{site.own_address(number, side)}/30"]}
    if rate_kbps:
        config.update(rate_kbps=rate_kbps, rate_out_kbps=rate_kbps, priority={"rate_kbps": rate_kbps // 10})
    if is_tagged:
        config.update(zip(("vlan", "inner_vlan"), site.vlans_of(number, side)), vni=site.TRUNK_VNI)
    return config


def customer(number: int, rate_kbps: int, is_tagged: bool) -> dict[str, object]:
    # The hosts' flows meet one policer in each direction, and the load meets both.
    rates = rate_kbps, 0 if number == site.HOSTS_CUSTOMER else rate_kbps
    config: dict[str, object] = {
        "name": f"c{number}",
        "identity": {"address": f"100.64.{128 + number // 200}.{1 + number % 200}", "mac": site.mac_of(number),
                     "label": 100 + number},
        "circuits": [circuit(number, side, rates[side], is_tagged) for side in site.SIDES],
        "static_routes": [{"prefix": prefix, "via": [site.router_address(number, 1)]} for prefix in site.SMALL_TABLE]}
    if number == 0:
        config["neighbours"] = [
            {"address": site.router_address(0, 1), "asn": feeder.ASN, "import_policy": "all", "passive": True}]
        config["policies"] = [{"name": "all", "terms": [{"action": "accept"}]}]
    return config
