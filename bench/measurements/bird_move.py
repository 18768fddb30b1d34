"""What an operator does today: moves a BIRD router with a full table to another machine, by graceful restart.

    customer router ── BIRD, forwarding by the kernel ── backbone, which pings eight of the customer's prefixes

It is done plainly, and with the kernel's routes copied first, which is not timed. It favours BIRD: its peers dial every
100 ms, have the table ready to send, and forward by static routes; and no route changes meanwhile.
"""
import re
import signal
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Invalid, passage  # which puts tests/interop on the path
from internet import Table
from routers import Bird
from speaker import KEEPALIVE, OPEN, UPDATE, message, numbers, packed, split_nlri, update
from world import eventually

KEYS = dict.fromkeys(["bird_move_plain_gap_ms", "bird_move_copied_gap_ms"])
OPTIONAL = True

CUSTOMER, BACKBONE = 1, 2
END_OF_RIB = update()
CONFIG = "router id 10.0.0.1; protocol device {} protocol kernel { graceful restart on; ipv4 { export all; }; }" + "".join(
    f"protocol bgp {{ local as {passage.ROUTER_ASN}; neighbor 10.0.{peer}.2 as {passage.asn_of(peer)}; passive;"
    f" graceful restart on; ipv4 {{ next hop self; import all; export {export}; }}; }}"
    for peer, export in ((CUSTOMER, "none"), (BACKBONE, "all")))


def dial(machine, peer):
    """Opens a session that offers graceful restart, with forwarding kept."""
    capabilities = b"\1\4\0\1\0\1" + b"\x40\6\0\x78\0\1\1\x80" + b"\x41\4" + numbers(passage.asn_of(peer))
    header = struct.pack("!BHH4sBBB", 4, 23456, passage.HOLD_S, packed(f"10.0.{peer}.2"), len(capabilities) + 2, 2, len(capabilities))
    stream = machine.socket(socket.AF_INET, socket.SOCK_STREAM)
    while stream.connect_ex((f"10.0.{peer}.1", 179)) != 0:
        time.sleep(0.1)
    stream.settimeout(passage.PATIENCE_S)
    stream.sendall(message(OPEN, header + capabilities) + message(KEEPALIVE))
    return stream


def feed(machine, table):
    stream = dial(machine, CUSTOMER)
    stream.sendall(table + END_OF_RIB)
    return stream


def hear_table(machine):
    """Returns the stream, and all that came up to End-of-RIB."""
    stream, heard = dial(machine, BACKBONE), bytearray()
    stream.sendall(END_OF_RIB)
    while END_OF_RIB not in heard[-(1 << 17):]:
        heard += stream.recv(1 << 16)
    return stream, bytes(heard)


def count_updates(heard):
    updates = announced = at = 0
    while at + 23 <= len(heard):
        whole = heard[at:(at := at + int.from_bytes(heard[at + 16:at + 18]))]
        if whole[18] == UPDATE:
            if whole[19:21] != bytes(2):
                raise Invalid("BIRD withdrew a route")
            updates += 1
            announced += sum(1 for _ in split_nlri(whole[23 + int.from_bytes(whole[21:23]):]))
    return updates, announced


def longest_gap_ms(log):
    times = [float(at) for at in re.findall(r"^\[([\d.]+)\] \d+ bytes", log.read_text(), re.M)]
    return 1000 * max(later - earlier for earlier, later in zip(times, times[1:]))


def lay_out(world, targets):
    customer, backbone, old, new = map(world.machine, ("customer", "backbone", "old", "new"))
    world.run("ip link set new nomaster")
    for router in (old, new):
        router.run("""ip link set uplink address 02:00:00:00:00:0a
            ip address add 10.0.1.1/24 dev uplink; ip address add 10.0.2.1/24 dev uplink
            cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 0 | tee conf/*/send_redirects""")
    for peer, machine in ((CUSTOMER, customer), (BACKBONE, backbone)):
        machine.run(f"ip address add 10.0.{peer}.2/24 dev uplink; ip route add default via 10.0.{peer}.1")
    customer.run("".join(f"ip address add {target}/32 dev lo\n" for target in targets))
    return customer, backbone, old, new


def move(world, table, targets, copy_routes):
    customer, backbone, old, new = lay_out(world, targets)
    bird = Bird(old)
    bird.reflect(CONFIG)
    sessions = [feed(customer, table)]
    eventually(lambda: int(old.run("ip route show proto bird | wc -l")) == passage.ROUTES, passage.PATIENCE_S)
    sessions.append(hear_table(backbone))
    if copy_routes:
        old.run("ip route save proto bird > ../routes")
        new.run("ip route restore < ../routes")
    (new.folder / "config").write_text(CONFIG)
    pings = [backbone.start(target, f"ping -n -D -i 0.001 {target}") for target in targets]
    time.sleep(1)

    started = time.monotonic()
    bird.ask("graceful restart")
    Bird(new).start(restarted=True)
    world.run("ip -batch -", stdin="link set old nomaster\nlink set new master underlay\n")
    with ThreadPoolExecutor() as pool:
        feeding = pool.submit(feed, customer, table)
        sessions.append(relearned := hear_table(backbone))
        relearned_s = time.monotonic() - started
        sessions.append(feeding.result())
    eventually(lambda: int(new.run("ip route show proto bird | wc -l")) == passage.ROUTES, passage.PATIENCE_S)
    time.sleep(1)
    for ping in pings:
        ping.signal(signal.SIGINT)
        ping.wait()
    updates, announced = count_updates(relearned[1])
    if announced != passage.ROUTES:
        raise Invalid(f"the backbone was sent {announced} routes")
    gaps = [longest_gap_ms(backbone.folder / f"{target}.log") for target in targets]
    return {"gap_ms": max(gaps), "least_gap_ms": min(gaps), "relearned_s": relearned_s, "updates": updates}


def measure(run):
    table = Table(passage.ROUTES)
    last_tenth = table.groups[-len(table.groups) // 10:]
    networks = [prefix[1:] for group in last_tenth for prefix in group.prefixes[:1] if prefix[0] == 24]
    targets = [socket.inet_ntoa(network + b"\1") for network in networks[::len(networks) // 8][:8]]
    updates = table.updates([passage.FEEDER_ASN], {"ipv4": "10.0.1.2"})
    figures = {}
    for name, copy_routes in (("plain", False), ("copied", True)):
        with passage.world_for(run, f"bird-move-{name}") as world:
            figures |= {f"bird_move_{name}_{key}": value for key, value in move(world, updates, targets, copy_routes).items()}
    return figures
