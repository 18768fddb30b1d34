"""A site whose nodes each have a machine, and a VXLAN switch in Python that numbers and records its stations'
packets."""

import shlex
import socket
import struct
import threading
import time
from collections import defaultdict

import backbone
from perch_site import Site
from world import eventually, fast_path_mb

BROADCAST = b"\xff" * 6
SO_RCVBUFFORCE = 33


class SpreadSite(Site):
    """`wrappers` maps a node to a command that its next start runs under. `settings` maps a role to keys of its
    node.yaml."""

    def __init__(self, world, hosts=3, io_nodes=2, controllers=1, fast_path="auto", racks=None, wrappers=None,
                 insecure=False, settings=None):
        self.world, self.processes, self.wrappers, self.insecure = world, {}, wrappers or {}, insecure
        counts = {"controller": controllers, "io": io_nodes, "host": hosts}
        names = [f"{role}-{i}" for role, count in counts.items() for i in range(count)]
        self.machines = {name: world.machine(name) for name in names}
        self.addresses = {name: machine.address for name, machine in self.machines.items()}
        world.new_local_address()  # for `perch`
        rack = {name: f"@rack-{int(name.split('-')[1]) % racks}" if racks else "" for name in names}
        world.run("perch init site --site test " + " ".join(
            f"--{name.split('-')[0]} {name}={address}{rack[name]}" for name, address in self.addresses.items()))
        for name in names:
            role = name.split("-")[0]
            added = {"controller": {"data_dir": f"/run/{name}"}, "host": {},
                     "io": {"fast_path": fast_path, "fast_path_mb": fast_path_mb()}
                     }[role] | ({"insecure": "true"} if insecure else {}) | (settings or {}).get(role, {})
            text = "".join(f"{key}: {value}\n" for key, value in added.items())
            world.run(f"printf %s {shlex.quote(text)} >>site/{name}/node.yaml")
            if role == "io" and fast_path == "xdp":
                world.run(f"ethtool -K {name} gro on")
        for name in names:
            self.start(name)
        eventually(lambda: sum(node["state"] == "up" for node in self.json("nodes")["nodes"]) == len(names))

    def perch(self, arguments, **options):
        if not self.insecure:
            return super().perch(arguments, **options)
        return self.world.run(f"perch --api http://{self.addresses['controller-0']} {arguments}", **options)

    def start(self, name):
        self.processes[name] = self.machines[name].start(
            name,
            f"{self.wrappers.get(name, '')} perchd {name.split('-')[0]} "
            f"--config {self.world.folder}/site/{name}/node.yaml"
        )


def spread_backbone(world, daemon, **settings):
    usual, backbone.Site = backbone.Site, SpreadSite
    try:
        return backbone.Backbone(world, daemon, **settings)
    finally:
        backbone.Site = usual


def checksum(data):
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    total = (total & 0xffff) + (total >> 16)
    return ~(total + (total >> 16)) & 0xffff


class Flow:
    """`sent` has the time of each packet, and `arrivals` maps its number to each (time, VNI, sending node) of it."""

    def __init__(self, number, vni, source, destinations, port, padding):
        self.number, self.vni, self.port, self.padding = number, vni, port, bytes(padding)
        self.source, self.destinations = socket.inet_aton(source), [socket.inet_aton(each) for each in destinations]
        self.sent, self.arrivals, self.is_running = [], defaultdict(list), True

    def numbers(self, since, until):
        return [number for number, at in enumerate(self.sent) if since <= at < until]

    def lost(self, since, until):
        return [number for number in self.numbers(since, until) if number not in self.arrivals]

    def delivered(self, since, until):
        return [number for number in self.numbers(since, until) if number in self.arrivals]

    def repeated(self, since, until):
        return [number for number in self.delivered(since, until) if len(self.arrivals[number]) > 1]

    def flows(self, for_s=0.5):
        now = time.monotonic() - 0.1
        return bool(self.numbers(now - for_s, now)) and not self.lost(now - for_s, now)


class Switch:
    """It learns from VXLAN and floods to all I/O nodes. Every IPv4 address but the gateway's, x.x.x.1, is a station
    that answers ARP."""

    def __init__(self, world, io_addresses, name="switch", interval_s=0.005):
        self.machine = world.machine(name)
        self.address, self.io_addresses, self.interval_s = self.machine.address, io_addresses, interval_s
        self.machine.run("ethtool -K uplink tx off")
        self._socket = self.machine.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
        self._socket.bind((self.address, 4789))
        self._socket.settimeout(0.2)
        self.flows, self.learned, self.gateways, self.silent, self.macs = [], {}, {}, set(), {}
        self.floods, self._is_open = False, True
        self._threads = [threading.Thread(target=each, daemon=True) for each in (self._receive, self._send)]
        for thread in self._threads:
            thread.start()

    def circuit(self, name, vni, address, **more):
        return {"name": name, "vni": vni, "switches": [self.address], "addresses": [address], **more}

    def flow(self, vni, source, *destinations, port=9000, padding=20):
        self.flows.append(Flow(len(self.flows), vni, source, destinations, port, padding))
        return self.flows[-1]

    def also_receive_at(self, machine, address):
        """Records the flows that end at that address of a Linux machine."""
        machine.run(f"ip address add {address}/32 dev lo")
        udp = machine.socket(socket.AF_INET, socket.SOCK_DGRAM)
        udp.bind((address, 9000))
        udp.settimeout(0.2)

        def receive():
            with udp:
                while self._is_open:
                    try:
                        flow, number = struct.unpack("!II", udp.recv(10_000)[4:12])
                        self.flows[flow].arrivals[number].append((time.monotonic(), None, machine.name))
                    except OSError:
                        pass

        self._threads.append(threading.Thread(target=receive, daemon=True))
        self._threads[-1].start()

    def mac_of(self, address):
        return self.macs.get(address, b"\x02\x77" + address)

    def transmit(self, vni, frame):
        node = None if self.floods else self.learned.get((vni, frame[:6]))
        for each in [node] if node else self.io_addresses:
            try:
                self._socket.sendto(struct.pack("!II", 8 << 24, vni << 8) + frame, (each, 4789))
            except OSError:
                pass

    def arp(self, vni, to, operation, sender, target_mac, target):
        self.transmit(vni, to + self.mac_of(sender) + struct.pack("!HHHBBH", 0x806, 1, 0x800, 6, 4, operation) +
                      self.mac_of(sender) + sender + target_mac + target)

    def _send(self):
        due = time.monotonic()
        while self._is_open:
            for flow in [flow for flow in self.flows if flow.is_running]:
                number = len(flow.sent)
                body = struct.pack("!HHHH4sII", 5000, flow.port, 20 + len(flow.padding), 0, b"flow", flow.number,
                                   number) + flow.padding
                header = struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(body), number & 0xffff, 0, 64, 17, 0) + \
                    flow.source + flow.destinations[number % len(flow.destinations)]
                flow.sent.append(time.monotonic())
                if gateway := self.gateways.get(flow.vni):
                    self.transmit(flow.vni, gateway + self.mac_of(flow.source) + b"\x08\0" + header[:10] +
                                  checksum(header).to_bytes(2) + header[12:] + body)
                elif number % 20 == 0:
                    self.arp(flow.vni, BROADCAST, 1, flow.source, bytes(6), flow.source[:3] + b"\1")
            due = max(due + self.interval_s, time.monotonic() - 0.05)
            time.sleep(max(0, due - time.monotonic()))

    def _receive(self):
        while self._is_open:
            try:
                datagram, (node, _) = self._socket.recvfrom(10_000)
            except OSError:
                continue
            vni, frame = int.from_bytes(datagram[4:7]), datagram[8:]
            self.learned[vni, frame[6:12]] = node
            if frame[12:14] == b"\x08\x06":
                mac, sender, target = frame[22:28], frame[28:32], frame[38:42]
                if sender[3] == 1:
                    self.gateways[vni] = mac
                if frame[21] == 1 and target[3] != 1 and target not in self.silent and frame[:6] in (
                        BROADCAST, self.mac_of(target)):
                    self.arp(vni, mac, 2, target, mac, sender)
            elif frame[12:14] == b"\x08\0" and frame[23] == 17 and frame[42:46] == b"flow":
                flow, number = struct.unpack("!II", frame[46:54])
                if frame[30:34] not in self.macs or frame[:6] == self.macs[frame[30:34]]:
                    self.flows[flow].arrivals[number].append((time.monotonic(), vni, node))

    def close(self):
        self._is_open = False
        for thread in self._threads:
            thread.join()
        self._socket.close()


def two_offices(network, switch, name="acme"):
    """A customer with 10.1.1.0/24 on VNI 3000 and 10.2.0.0/16 on VNI 3001, both behind `switch`."""
    customer = network.add_customer(name, advertise_connected=True)
    customer.config["circuits"] += [
        switch.circuit("west", 3000, "10.1.1.1/24"),
        switch.circuit("east", 3001, "10.2.0.1/16")]
    return customer


def settled_seats(site, name="acme"):
    """The customer's row, once it has every member that the site allows and is forwarded at its gate."""
    def row():
        customer = site.customer(name)
        assert customer["state"] == "serving" and customer.get("shadow") and customer["forwarding"] == "gate"
        assert customer["protected"] or len(site.names("io")) == 1
        return customer

    eventually(row)
    time.sleep(2)
    return eventually(row)


def comes_to_pass(check, within_s):
    deadline = time.monotonic() + within_s
    while not check():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True
