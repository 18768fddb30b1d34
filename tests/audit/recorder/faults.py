"""Faults, all made from outside Perch.

Every machine goes through every fault with the same random numbers, and does only its own share: it kills its own node,
or drops what its own machine would have received. Whom a fault is aimed at, each learns from the API just before. They
may disagree, or one may have no power, so each notes what it really did and the checker adds that up.
"""

import contextlib
import os
import signal
import socket
import struct
import tempfile
import time

from .. import plan
from .chores import Chores, insist
from .machines import start
from .stalls import PULSE_PORT

LARGEST_DISK_TO_FILL = 16 << 30
REPLAYED_TTL = 9
TCP_IN_VXLAN = "udp dst port 4789 and udp[28:2] = 0x0800 and udp[39] = 6"
STEADY_AIMS = ["owner", "owner", "shadow", "gate", "gate", "standby", "leader", "leader", "anyone"]


class Faults:
    """Each fault is a context that yields what this machine did, or nothing."""

    def __init__(self, part, node, world, chance, seats, aim):
        self._part, self._node, self._world = part, node, world
        self._me, self._api, self._layout = part.name, part.api, part.layout
        self._random, self._customer, self._seats, self._aim = chance, seats["customer"], seats, aim

    def _victim(self, *aims):
        anyone, controller = self._random.choice(self._layout.nodes), self._random.choice(self._layout.controllers)
        aim = self._aim or self._random.choice(aims or STEADY_AIMS)
        delay_s = self._random.uniform(0, 0.2)
        if aim in ("from", "to"):
            return self._end_of_a_move(aim)
        if aim.startswith("present_"):  # whoever has that seat after the episode's earlier faults
            return self._api.get(f"customers/{self._customer.name}?config=false").get(aim.removeprefix("present_"))
        time.sleep(delay_s)
        return {"anyone": anyone, "controller": controller}.get(aim) or self._seats.get(aim) or anyone

    def _lone_victim(self):
        """For a fault in which no other machine has a share, so that it can be aimed at something as brief as a move."""
        return self._victim(*STEADY_AIMS, "from", "from", "to", "to")

    def _end_of_a_move(self, end):
        patience = time.monotonic() + 0.5
        while self._me in self._layout.forwarders and time.monotonic() < patience:
            if moves := self._api.get("moves").get("in_progress"):
                return moves[0].get(end)
            time.sleep(0.01)
        return None

    def _both_ways_or_one(self, side, others):
        both = plan.both_ways(side, others)
        return self._random.choice([plan.links_between(side, others), both[len(both) // 2:], both, both])

    @contextlib.contextmanager
    def _dropping(self, links, condition="", verdict="drop", **facts):
        """An edge drops what it sends by itself, as the packets that a gate's kernel forwards pass no firewall there."""
        inward = [link for link in links if link[1] == self._me and link[0] not in self._layout.edges]
        outward = [link for link in links if link[0] == self._me in self._layout.edges]
        senders, receivers = ([self._layout.address[link[end]] for link in mine] for end, mine in enumerate([inward, outward]))
        refusals = "icmp type destination-unreachable accept; " if verdict == "reject" else ""
        with contextlib.ExitStack() as undo:
            if senders and not self._node:
                undo.enter_context(self._capturing(senders))
            for hook, field, addresses in ("input", "saddr", senders), ("output", "daddr", receivers):
                if addresses:
                    undo.enter_context(self._part.firewall.rules(
                        hook, f"udp dport {PULSE_PORT} accept; {refusals}ip {field} {{ {','.join(addresses)} }} {condition} {verdict}"))
            yield facts | {"cut": inward + outward} if inward or outward else None

    @contextlib.contextmanager
    def _capturing(self, gates):
        """At an edge: the BGP that its routers' own captures are about to miss."""
        file = self._part.out / f"cut-{time.time():.3f}.pcap"
        capture = start(self._part.out / "cuts.log", "dumpcap", "-q", "-P", "-B", "16", "-i", "any", "-y", "LINUX_SLL",
                        "-f", f"src host ({' or '.join(gates)}) and {TCP_IN_VXLAN}", "-w", file)
        insist(file.exists, 60, file.name)
        yield
        time.sleep(0.5)  # dumpcap loses what it has not yet read
        capture.terminate()
        capture.wait()

    @contextlib.contextmanager
    def _off(self, names, then=lambda: None):
        if self._me not in names:
            yield None
            return
        self._node.switch_off()
        yield {"down": [self._me]}
        then()
        self._node.switch_on()

    def kill(self):
        return self._off([self._lone_victim()])

    def kill_customers_hosts(self):
        return self._off([self._seats["owner"], self._seats["shadow"]])

    def kill_controllers(self):
        names = self._layout.controllers
        return self._off(self._random.sample(names, self._random.choice([len(names) // 2 + 1, len(names)])))

    def kill_everything(self):
        return self._off(self._layout.nodes)

    def kill_forwarders(self):
        return self._off(self._layout.forwarders)

    def kill_all_hosts(self):
        return self._off(self._layout.hosts)

    @contextlib.contextmanager
    def _dark(self, names, fence=False):
        """Unlike a killed process, a dead machine does not refuse connections. The audit's own traffic still leaves."""
        if self._me not in names:
            yield None
            return
        everyone = ",".join(self._layout.address.values())
        rules = f"udp dport {PULSE_PORT} accept; tcp dport {plan.API_PORT} accept; ip daddr {{ {everyone} }} drop"
        with self._part.firewall.rules("output", rules), Chores() as chores:
            self._node.switch_off()
            if fence:
                chores.once(self._fence)
            yield {"down": [self._me]}
        self._node.switch_on()

    def _fence(self):
        time.sleep(2.5)
        self._api.perch("fence", self._me)

    def power_off(self):
        return self._dark([self._lone_victim()])

    def power_off_and_fence(self):
        """A customer's gate and owner at once, which only the operator can vouch for."""
        return self._dark([self._seats["gate"], self._seats["owner"]], fence=True)

    @contextlib.contextmanager
    def _paused(self, names):
        if self._me not in names:
            yield None
            return
        self._node.signal(signal.SIGSTOP)
        yield {"down": [self._me]}
        self._node.signal(signal.SIGCONT)

    def pause(self):
        return self._paused([self._lone_victim()])

    def _cut_off(self, victim, condition="", **facts):
        return self._dropping(plan.both_ways([victim], self._layout.nodes), condition, side=[victim], **facts)

    def isolate(self):
        return self._cut_off(self._victim())

    def loss(self):
        victim, percent = self._victim(), self._random.choice([1, 5, 20, 50])
        return self._cut_off(victim, f"numgen random mod 100 < {percent}", percent=percent)

    def partition(self):
        nodes = self._layout.nodes
        side = sorted({self._victim(), *self._random.sample(nodes, self._random.randrange(len(nodes) // 2))})
        return self._dropping(self._both_ways_or_one(side, nodes), side=side)

    def cut_link(self):
        host = self._victim("owner", "shadow")
        other = "gate" if self._aim else self._random.choice(["gate", "gate", "standby", "owner", "shadow"])
        far_end = self._seats.get(other)
        if far_end in (None, host):
            far_end = self._seats["gate"]
        return self._dropping(self._both_ways_or_one([far_end], [host]))

    def cut_uplink(self):
        return self._dropping(self._both_ways_or_one([self._seats["gate"]], self._layout.edges))

    @contextlib.contextmanager
    def cut_between_gates(self):
        """The gate cannot reach the other I/O nodes, and the customer is asked to move to one of them."""
        gate, io_nodes = self._seats["gate"], self._layout.io_nodes
        with self._dropping(plan.both_ways([gate], io_nodes)) as facts:
            if self._me == gate:
                time.sleep(0.2)  # for the other ends
                to = self._random.choice([name for name in io_nodes if name != gate])
                self._api.ask(self._seats["leader"], "POST", f"customers/{self._customer.name}/move", {"to": to})
            yield facts

    def reject(self):
        """A firewall that refuses connections parts gate and owner from the other nodes. Both still reach the routers."""
        side = [self._seats["gate"], self._seats["owner"]]
        return self._dropping(plan.both_ways(side, self._layout.nodes), verdict="reject", side=side)

    @contextlib.contextmanager
    def routers_away(self):
        """Every customer's circuits go dead. The core circuit stays."""
        if self._me not in self._layout.edges:
            yield None
            return
        circuits = f"udp dport {plan.VXLAN_PORT} @th,96,24 >= {plan.FIRST_VNI}"
        with self._dropping(plan.both_ways(self._layout.io_nodes, [self._me]), circuits, side=[self._me]) as facts:
            yield facts

    def _etcd_members(self):
        """Its leader comes first."""
        return sorted(self._layout.controllers, key=lambda name: name != self._seats.get("etcd_leader"))

    def _cut_leader_from(self, count):
        leader, *others = self._etcd_members()
        return self._dropping(plan.both_ways([leader], others[:count]))

    def cut_between_controllers(self):
        return self._cut_leader_from(1)

    def cut_leader_from_a_minority(self):
        return self._cut_leader_from(len(self._layout.controllers) // 2)

    def cut_leader_from_a_majority(self):
        """From all but the last."""
        return self._cut_leader_from(len(self._layout.controllers) - 2)

    def kill_last_controller(self):
        return self._off(self._etcd_members()[-1:])

    def empty_a_minority_of_disks(self):
        leader, *_, last = self._etcd_members()
        return self._off([leader, last][:len(self._layout.controllers) // 2], then=lambda: self._node.replace_disk(old=False))

    @contextlib.contextmanager
    def clock_jump(self):
        if self._victim() != self._me or not self._node:
            yield None
            return
        offset_s = self._random.choice([-1, 1]) * self._random.choice([5, 600, 3 * 3600])
        self._node.set_clock(offset_s)
        yield {"side": [self._me], "offset_s": offset_s}
        self._node.set_clock(0)

    def clock_set_back(self):
        """A controller's, by hours. Then the others restart, so that it needs its timers to find them again."""
        victim = self._victim("leader", "controller")
        for offset_s in 3 * 3600, 0:
            if victim == self._me:
                self._node.set_clock(offset_s)
            time.sleep(1)
        return self._off(set(self._layout.controllers) - {victim})

    def _other_disk(self, old):
        # By name, as two controllers could each believe that they lead.
        mine = self._victim("controller") == self._me and self._node.old_disk.exists() and self._api.all_vote()
        return self._off([self._me] if mine else [], then=lambda: self._node.replace_disk(old))

    def empty_disk(self):
        return self._other_disk(old=False)

    def old_disk(self):
        return self._other_disk(old=True)

    def _has_a_disk_of_its_own(self):
        disk, size = self._node.disk, os.statvfs(self._node.disk)
        return disk.stat().st_dev != self._part.out.stat().st_dev and size.f_blocks * size.f_frsize < LARGEST_DISK_TO_FILL

    @contextlib.contextmanager
    def full_disk(self):
        if self._victim("leader", "controller") != self._me or not self._has_a_disk_of_its_own():
            yield None
            return
        with tempfile.TemporaryFile(dir=self._node.disk, buffering=0) as ballast:
            for step in 1 << 28, 1 << 20, 1 << 12:
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, step)
            yield {"down": [self._me]}

    @contextlib.contextmanager
    def replay(self):
        """Someone at a node's port sends its datagrams again: as they were, and with a bit changed."""
        if self._victim("owner", "gate") != self._me or not self._node:
            yield None
            return
        with (socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)) as tap,  # ETH_P_ALL
              socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as mouth, Chores() as chores):
            tap.settimeout(0.1)
            mouth.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, REPLAYED_TTL)
            chance, sent = self._random, []
            chores.repeat(0.002, lambda: sent.append(self._replay_one(tap, mouth, chance)))
            yield {"side": [self._me]}
        self._part.diary.write("replay", datagrams=sum(sent))

    def _replay_one(self, tap, mouth, chance):
        own = socket.inet_aton(self._layout.address[self._me])
        with contextlib.suppress(OSError):
            for packet in (tap.recv(1 << 16) for _ in range(100)):
                ttl, protocol, source, port = struct.unpack_from("!8xBB2x4s6xH", packet.ljust(24))
                if (protocol, source, port) == (socket.IPPROTO_UDP, own, plan.FABRIC_PORT) and ttl != REPLAYED_TTL:
                    datagram, to = bytearray(packet[20:26] + b"\0\0" + packet[28:]), (socket.inet_ntoa(packet[16:20]), 0)
                    mouth.sendto(datagram, to)
                    datagram[chance.randrange(8, len(datagram))] ^= 1 << chance.randrange(8)
                    mouth.sendto(datagram, to)
                    return True
        return False
