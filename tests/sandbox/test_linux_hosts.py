"""What a customer's Linux machines see of a sandbox."""

import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from linux_site import add_linux_host, circuit, move, run, show, start, start_site, wait_for

EAST = {"10.0.2.2": "10.0.1.1", "2001:db8:2::2": "2001:db8:1::1"}  # and the PE on the way to it


def two_hosts():
    """The east's circuit is the narrower. Another customer has the same addresses."""
    start_site([{"name": name, "circuits": [circuit(vni + 1, 1), circuit(vni + 2, 2, mtu=1400)]}
                for name, vni in [("acme", 100), ("other", 200)]])
    add_linux_host("west", 101, 1)
    add_linux_host("east", 102, 2, mtu=1400)
    add_linux_host("stranger", 202, 2, mtu=1400)


def capture(host, selection=""):
    dumpcap = start(host, "dumpcap", "-q", "-i", host, "-f", selection, "-w", f"{host}.pcap", stderr=subprocess.PIPE)
    next(line for line in dumpcap.stderr if line.startswith("File:"))

    def matching(display_filter):
        dumpcap.terminate()
        dumpcap.wait()
        return run(f"tshark -r {host}.pcap -o ip.check_checksum:TRUE -Y '{display_filter}' 2>/dev/null").splitlines()

    return matching


def the_tools_work():
    two_hosts()
    captures = [capture("west"), capture("east")]
    assert " 0% packet loss" in run("ping -c 1 -W 5 -M dont -s 1472 10.0.2.2", "west")
    for east, edge in EAST.items():
        assert " 0% packet loss" in run(f"ping -c 3 -i 0.2 {east}; ping -c 1 {edge}", "west")
        for method in ["", "-I"]:
            hops = re.findall(r"^ *\d+ +(\S+)", run(f"traceroute -n -q 1 {method} {east}", "west"), re.MULTILINE)
            assert hops == [edge, east]
        run(f"ping -c 1 -W 1 -M do -s 1440 {east}", "west", check=False)
        assert "mtu 1400" in run(f"ip route get {east}", "west")
    assert "Net Unreachable" in run("ping -c 1 10.9.9.9", "west", check=False)
    assert "Host Unreachable" in run("ping -c 1 10.0.2.99", "west", check=False)
    assert "Address unreachable" in run("ping -c 1 2001:db8:2::99", "west", check=False)
    for matching in captures:
        assert matching("icmp") and matching("icmpv6") and matching("arp")
        assert matching("_ws.malformed || _ws.expert.severity == error") == []


RECEIVER = """
import socket, zlib
listener = socket.create_server(("", 5001)); print(flush=True)
stream, checksum = listener.accept()[0], 0
while data := stream.recv(1 << 16): checksum = zlib.crc32(data, checksum)
print(checksum)
"""
SENDER = """
import os, select, socket, sys, zlib
stream, checksum, size = socket.create_connection(("10.0.2.2", 5001)), 0, 0
while not select.select([sys.stdin], [], [], 0.005)[0]:
    stream.sendall(data := os.urandom(50_000))
    checksum, size = zlib.crc32(data, checksum), size + len(data)
print(checksum, size)
"""


def no_ping_is_lost_in_a_hundred_moves():
    two_hosts()
    run("ping -c 1 10.0.2.1", "stranger")
    stranger = capture("stranger", "net 10.0.1.0/24 or net 2001:db8:1::/64")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    receiver = start("east", sys.executable, "-c", RECEIVER, **pipes)
    receiver.stdout.readline()
    sender = start("west", sys.executable, "-c", SENDER, **pipes)
    pings = [start("west", "bash", "-c", f"exec ping -i 0.01 {east} > ping-{east}") for east in EAST]
    for _ in range(100):
        move("acme")
    checksum, size = sender.communicate()[0].split()
    assert receiver.communicate()[0].strip() == checksum and int(size) > 1_000_000
    time.sleep(0.5)  # so that a loss in the last move is not the last ping
    for ping, east in zip(pings, EAST):
        ping.send_signal(signal.SIGINT)
        ping.wait()
        replies = sorted(map(int, re.findall(r"icmp_seq=(\d+) ttl", Path(f"ping-{east}").read_text())))
        assert len(replies) > 100 and replies == list(range(1, len(replies) + 1))
    assert stranger("frame") == []


def bird_sends_a_table_unhindered_and_bfd_stays_up():
    routes = 200_000
    neighbour = {"address": "10.0.1.2", "asn": 65001, "passive": True, "import_policy": "all", "bfd": {}}
    start_site([{"name": "acme", "circuits": [circuit(101, 1)], "neighbours": [neighbour],
                 "policies": [{"name": "all", "terms": [{"action": "accept"}]}]}])
    add_linux_host("west", 101, 1)
    statics = "".join(f"route {20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24 blackhole {{ bgp_med = {n // 4}; }};\n"
                      for n in range(routes))
    Path("bird.conf").write_text(f"""log "bird.log" all; router id 10.0.1.2; protocol device {{}}
        protocol bfd {{ interface "*" {{ interval 300 ms; multiplier 10; }}; }}
        protocol static {{ ipv4; {statics} }}
        protocol bgp edge {{ local as 65001; neighbor 10.0.1.1 as 64500; bfd on; connect delay time 1;
                            ipv4 {{ export all; import none; }}; }}""")
    start("west", "bird", "-f", "-c", "bird.conf", "-s", "bird.socket")
    wait_for(lambda: show("peers", "acme")["peers"][0]["received"] == routes)
    wait_for(lambda: show("neighbours", "acme")["neighbours"][0]["bfd"]["state"] == "up")
    for _ in range(5):
        move("acme")
    assert "control_limit" not in show("circuits", "acme")["drops"]
    assert show("peers", "acme")["peers"][0]["resets"] == 0
    assert " Up " in run("birdc -s bird.socket show bfd sessions")


SCENARIOS = [the_tools_work, no_ping_is_lost_in_a_hundred_moves, bird_sends_a_table_unhindered_and_bfd_stays_up]


@pytest.mark.parametrize("name", [scenario.__name__ for scenario in SCENARIOS])
def test_with_linux(name, tmp_path):
    # The process namespace ends all that the scenario started.
    subprocess.run(["unshare", "-Urnpf", "--mount-proc", "--kill-child", sys.executable, __file__, name], cwd=tmp_path,
                   env={**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin"}, check=True, timeout=600)


if __name__ == "__main__":
    globals()[sys.argv[1]]()
