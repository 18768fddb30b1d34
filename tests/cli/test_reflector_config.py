"""What `perch reflector-config` prints is run by the real daemons, which must reflect only what is imported."""

import json
import socket
import struct
import subprocess
import sys
import time

import pytest
from perch_program import Perch

ASN = 64500
REFLECTOR = "100.64.0.2"
TARGETS = {
    "64500:70000": struct.pack("!HHI", 0x0002, 64500, 70000),
    "192.0.2.1:7": struct.pack("!H4BH", 0x0102, 192, 0, 2, 1, 7),
    "4200000000:7": struct.pack("!HIH", 0x0202, 4200000000, 7),
    "64500L:8": struct.pack("!HIH", 0x0202, 64500, 8),
    "64500:7": struct.pack("!HHI", 0x0002, 64500, 7),
}
SHORT_AS, ADDRESS, LONG_AS, FORCED_LONG_AS, UNWANTED = TARGETS
# Name: the target that it exports, those that it imports, and so whose routes it should be sent.
CUSTOMERS = {
    "hub": (SHORT_AS, [ADDRESS, LONG_AS], {"east", "west"}),
    "east": (ADDRESS, [SHORT_AS], {"hub"}),
    "west": (LONG_AS, [SHORT_AS], {"hub"}),
    "deaf": (UNWANTED, [], set()),
    "odd": (FORCED_LONG_AS, [], set()),
    "even": (UNWANTED, [FORCED_LONG_AS], {"odd"}),
}
# These announce one target more than they are configured to export.
THIEVES = {f"thief-{i}": target for i, target in enumerate([SHORT_AS, ADDRESS, LONG_AS, FORCED_LONG_AS])}
CUSTOMERS |= dict.fromkeys(THIEVES, (UNWANTED, [], set()))
ADDRESSES = {name: f"100.64.128.{i + 1}" for i, name in enumerate(CUSTOMERS)}
DAEMONS = {
    "bird": "bird -f -c config -s control",
    "frr": "/usr/lib/frr/bgpd -Z -S -P 0 -f $PWD/config -i $PWD/pid --vty_socket $PWD --log stdout",
    "gobgp": "gobgpd -t toml -f config --pprof-disable",
}
VPNV4, VPNV6 = (1, 128), (2, 128)


def write_config(daemon, folder, *options):
    customers = [
        {"name": name, "identity": {"address": ADDRESSES[name]},
         "vpn": {"export_targets": [exported], "import_targets": imported}}
        for name, (exported, imported, _) in CUSTOMERS.items()
    ]
    core = {"vni": 1, "switches": ["192.0.2.9"], "subnet": "100.64.0.0/16", "sandbox_addresses": "100.64.128.0/17"}
    site = {"name": "ams", "asn": ASN, "core": core, "reflectors": ["100.64.0.1", REFLECTOR]}
    printed = Perch()("reflector-config", daemon, "--reflector", REFLECTOR, "-f", "-", *options,
                      stdin=json.dumps({"site": site, "customers": customers}))
    (folder / "config").write_text(printed.stdout)


@pytest.mark.parametrize("daemon", DAEMONS)
def test_each_client_is_sent_exactly_what_it_imports(daemon, tmp_path):
    write_config(daemon, tmp_path)
    # The process namespace ends the daemon with the test.
    subprocess.run(["unshare", "-Urnpf", "--kill-child", sys.executable, __file__, daemon], cwd=tmp_path, check=True,
                   timeout=120)


def test_openbgpd_accepts_its_config(tmp_path):
    """It cannot run without real root, as it must change user."""
    write_config("openbgpd", tmp_path, "--despite-lost-withdrawals")
    parsed = subprocess.run(["bgpd", "-nv", "-f", tmp_path / "config"], capture_output=True, text=True)
    assert parsed.returncode == 0, parsed.stderr
    assert f"match from {ADDRESSES['hub']} set {{ ext-community delete rt * }}" in parsed.stdout
    assert f"allow to {ADDRESSES['hub']} ext-community rt {LONG_AS}" in parsed.stdout


def test_nothing_is_printed_unasked_for_a_reflector_that_never_withdraws(tmp_path):
    """tests/interop/test_reflectors.py shows that OpenBGPD 7.7 keeps every VPN route for good."""
    with pytest.raises(AssertionError, match="withdraw"):
        write_config("openbgpd", tmp_path)


def message(kind, body=b""):
    return b"\xff" * 16 + struct.pack("!HB", 19 + len(body), kind) + body


def update(family, next_hop, nlri, target=b""):
    def attribute(flags, kind, value):
        return bytes([flags, kind, len(value)]) + value

    attributes = attribute(0x40, 1, b"\0") + attribute(0x40, 2, b"") + attribute(0x40, 5, struct.pack("!I", 100))
    attributes += attribute(0x80, 14, struct.pack("!HBB", *family, len(next_hop)) + next_hop + b"\0" + nlri)
    attributes += attribute(0xC0, 16, target) if target else b""
    return message(2, struct.pack("!HH", 0, len(attributes)) + attributes)


def end_of_rib(family):
    return message(2, struct.pack("!HHBBBHB", 0, 6, 0x80, 15, 3, *family))


def routes_of(name):
    """One in each family: a route distinguisher and a prefix of 24 bits."""
    rd = struct.pack("!HHI", 0, ASN, list(CUSTOMERS).index(name) + 1)
    return {VPNV4: rd + b"\x0a\x01\x02", VPNV6: rd + b"\x20\x01\x0d"}


def open_session(name):
    """Plays a sandbox."""
    address = socket.inet_aton(ADDRESSES[name])
    families = [VPNV4, VPNV6]
    capabilities = b"".join(struct.pack("!BBHH", 1, 4, *family) for family in families)
    capabilities += struct.pack("!BBI", 65, 4, ASN)
    hello = struct.pack("!BHH4sBBB", 4, ASN, 180, address, len(capabilities) + 2, 2, len(capabilities)) + capabilities
    while True:
        try:
            session = socket.create_connection((REFLECTOR, 179), source_address=(ADDRESSES[name], 0))
            session.sendall(message(1, hello))
            if session.recv(19, socket.MSG_WAITALL)[18:] == b"\x01":
                break
        except OSError:
            pass
        time.sleep(0.2)
    exported, _, _ = CUSTOMERS[name]
    targets = TARGETS[exported] + TARGETS.get(THIEVES.get(name), b"")
    session.sendall(message(4))
    for family, route in routes_of(name).items():
        next_hop = bytes(8) + (address if family == VPNV4 else bytes(10) + b"\xff\xff" + address)
        session.sendall(update(family, next_hop, b"\x70\x00\x01\x01" + route, targets))
    for family in families:
        session.sendall(end_of_rib(family))
    session.setblocking(False)
    return session


def play_the_sandboxes(daemon):
    # The sandboxes' addresses are local by a route alone, so that the daemon does not take them for its own.
    subprocess.run(f"""set -e; ip link set lo up; ip link add core type veth; ip link set veth0 up
        ip link set core up; ip address add {REFLECTOR}/16 dev core; ip route add local 100.64.128.0/24 dev lo
        {DAEMONS[daemon]} &""", shell=True, check=True)
    sessions = {name: open_session(name) for name in CUSTOMERS}
    heard = dict.fromkeys(CUSTOMERS, b"")

    def listen(seconds):
        time.sleep(seconds)
        for name, session in sessions.items():
            try:
                heard[name] += session.recv(1 << 16)
            except BlockingIOError:
                pass
        return {(name, source, family) for name in CUSTOMERS for source in CUSTOMERS
                for family, route in routes_of(source).items() if route in heard[name]}

    expected = {(name, source, family) for name, (_, _, sources) in CUSTOMERS.items() for source in sources
                for family in (VPNV4, VPNV6)}
    deadline = time.monotonic() + 30
    while not listen(0.1) >= expected and time.monotonic() < deadline:
        pass
    reflected = listen(1)
    assert reflected == expected, f"missing {expected - reflected}, unwanted {reflected - expected}"


if __name__ == "__main__":
    play_the_sandboxes(sys.argv[1])
