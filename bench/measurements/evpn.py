"""A gate with 1,000 circuits on one FRR leaf is drained, crashes, and falls silent. Each circuit has BFD at 3 x 300 ms.

It needs root, and net.ipv4.neigh.default.gc_thresh3 and its IPv6 twin at 4,096 or more.
"""
import signal
import socket
import struct
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from harness import ROOT, Invalid, Run, at_most  # type: ignore[import]

CUSTOMERS, CIRCUITS = 40, 25
ROUND_S = 0.1
OPTIONAL = True
KEYS = {"evpn_drain_packets_lost": at_most(0), "evpn_drain_resets": at_most(0), "evpn_crash_resets": at_most(0),
        "evpn_silent_crash_resets": at_most(0), "evpn_crash_gap_ms": at_most(600),
        "evpn_silent_crash_gap_ms": at_most(600)}
SO_RCVBUFFORCE = 33


@contextmanager
def traffic(fabric: Any, router: Any) -> Iterator[list[int]]:
    """Each round, a packet enters by every circuit for the customer's next. Yields the losses by circuit, for later."""
    router.run("cd /proc/sys/net/ipv4/conf; echo 1 > all/accept_local; echo 0 | tee */rp_filter")
    frames = []
    for name, customer in fabric.customers.items():
        addresses = [socket.inet_aton(each["address"]) for each in customer["neighbours"]]
        for number, circuit in enumerate(customer["circuits"]):
            header = bytes.fromhex("4500 0024 0000 4000 4011 0000") + addresses[number] + addresses[number - 1]
            checksum = struct.pack("!H", -int.from_bytes(header, "big") % 0xffff)
            mac = bytes.fromhex(fabric.mac_of(name).replace(":", ""))
            frames.append((header[:10] + checksum + header[12:] + struct.pack("!4H", 9, 9, 16, 0),
                           (f"eth{circuit['vni']}", 0x800, 0, 0, mac)))
    lost, stop = [0] * len(frames), threading.Event()
    sender = router.machine.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    receiver = router.machine.socket(socket.AF_INET, socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    receiver.bind(("", 9))

    def receive() -> None:
        with suppress(BlockingIOError):
            while True:
                lost[int.from_bytes(receiver.recv(8, socket.MSG_DONTWAIT), "big")] -= 1

    def send() -> None:
        due = time.monotonic()
        while not stop.is_set():
            for number, (packet, port) in enumerate(frames):
                sender.sendto(packet + number.to_bytes(8, "big"), port)
                lost[number] += 1
                due += ROUND_S / len(frames)
                if number % CIRCUITS == 0:
                    time.sleep(max(0, due - time.monotonic()))
            receive()

    thread = threading.Thread(target=send, daemon=True)
    thread.start()
    with sender, receiver:
        yield lost
        time.sleep(5)
        stop.set()
        thread.join()
        time.sleep(1)
        receive()


def settle(fabric: Any, router: Any, gate: str) -> set[Any]:
    """Makes that node the gate of all, and returns the router's connections."""
    fabric.wait_until_protected(within_s=180)
    for name in fabric.customers:
        fabric.site.perch(f"move {name} --to {gate}")
    time.sleep(12)  # for the old gate to withdraw its routes
    fabric.wait_until_protected()
    if {each["gate"] for each in fabric.site.json("get customers")["customers"]} != {gate}:
        raise Invalid("the customers did not stay at one gate")
    return set(router.connections())


def play(fabric: Any) -> dict[str, float]:
    site, router = fabric.site, fabric.add_bfd_router(CUSTOMERS, CIRCUITS)
    site.perch("drain io-0")  # only a customer that was moved to a gate stays there
    fabric.start_as_in_guide()
    fabric.wait_until_protected(within_s=180)
    site.perch("undrain io-0")
    figures: dict[str, float] = {}
    for event, gate in (("drain", "io-0"), ("crash", "io-1"), ("silent_crash", "io-0")):
        connections = settle(fabric, router, gate)
        with traffic(fabric, router) as lost:
            began = time.monotonic()
            if event == "drain":
                site.perch(f"drain {gate}")
                figures["evpn_drain_s"] = time.monotonic() - began
            site.processes[gate].signal(signal.SIGSTOP if event == "silent_crash" else signal.SIGKILL)
        figures |= {f"evpn_{event}_packets_lost": sum(abs(each) for each in lost),
                    f"evpn_{event}_gap_ms": max(lost) * ROUND_S * 1000,
                    f"evpn_{event}_resets": len(connections - router.connections())}
        site.kill(gate)
        site.start(gate)
        site.perch(f"undrain {gate}")
    return figures


def measure(run: Run) -> dict[str, float]:
    sys.path.append(str(ROOT / "tests/interop"))
    from evpn_fabric import Fabric  # type: ignore[import]
    from world import World  # type: ignore[import]

    world = World(run.folder / "evpn")
    try:
        return play(Fabric(world))
    finally:
        world.close()
