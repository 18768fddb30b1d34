"""Plain Linux hosts behind circuits, and the tools that a customer would run on them."""

import re
import signal
import socket
from ipaddress import ip_address

from backbone import with_subnets
from world import eventually

FAMILIES = ("ipv4", "ipv6")
SOCKET_FAMILY = {"ipv4": socket.AF_INET, "ipv6": socket.AF_INET6}
IP_TRANSPARENT = {"ipv4": (socket.IPPROTO_IP, 19), "ipv6": (socket.IPPROTO_IPV6, 75)}


class Host:
    """Alone on subnet `number`. `ours` are the sandbox's addresses, and `circuit` is its config."""

    def __init__(self, backbone, customer, number, mtu=1500):
        self.vni = 2000 + 100 * backbone.customers.index(customer) + number
        self.device = f"vx{self.vni}"
        self.ours, self.address = ({"ipv4": f"10.1.{number}.{end}", "ipv6": f"fd01:{number}::{end}"} for end in (1, 2))
        self.machine = backbone.world.machine(f"{customer.name}-{number}")
        self.run = self.machine.run
        self.machine.attach(self.vni, with_subnets(self.address), backbone.site.io_addresses, mtu)
        self.run("; ".join(f"ip route add default via {gateway}" for gateway in self.ours.values()))
        self.circuit = {"name": self.machine.name, "vni": self.vni, "switches": [self.machine.address],
                        "addresses": with_subnets(self.ours), "mtu": mtu}
        customer.config["circuits"].append(self.circuit)
        self._site, self._customer = backbone.site, customer.name

    def ping(self, address, options=""):
        return self.run(f"ping -n -c 1 -W 5 {options} {address} 2>&1", check=False)

    def reaches(self, address, options=""):
        return " 1 received" in self.ping(address, options)

    def traceroute(self, address, options="", first=1, last=5):
        output = self.run(f"traceroute -n -q 1 -N 1 -f {first} -m {last} -w 5,0,0 {options} {address}")
        return re.findall(r"^ *\d+ +(\S+(?: .*!\S+)?)", output, re.M)

    def traceroute_by_echo(self, address):
        """One run for each hop, since `traceroute -I` sends all its probes from one socket. Linux queues an ICMP error
        there and only then marks the socket. A reader that gets in between is left with a mark and no error, and
        traceroute then polls for that error without end, deaf to echo replies."""
        hops = []
        for ttl in range(1, 6):
            if (hop := self.traceroute(address, "-I", ttl, ttl)) == [address]:
                return hops + self.traceroute(address, "-I", ttl)  # which must end there of its own accord
            hops += hop
        return hops

    def udp(self, family, source=None, port=0):
        """`source` need not be the host's."""
        udp = self.machine.socket(SOCKET_FAMILY[family], socket.SOCK_DGRAM)
        udp.setsockopt(*IP_TRANSPARENT[family], 1)
        udp.bind((source or self.address[family], port))
        udp.settimeout(10)
        return udp

    def counters(self):
        """Its circuit's row in `perch show circuits`."""
        circuits = self._site.json(f"show circuits {self._customer}")["circuits"]
        return next(circuit for circuit in circuits if circuit["vni"] == self.vni)

    def drops(self, reason):
        return self.counters()["drops"].get(reason, 0)

    def icmp_count(self, family, name):
        """From the kernel's own counters, as `nstat` names them."""
        return int(self.run(f"nstat -asz Icmp{'6' * (family == 'ipv6')}{name}").splitlines()[-1].split()[1])


class Ping:
    """Runs until `stop`, which insists on exactly one answer to each request."""

    def __init__(self, machine, address, interval_s=0.01):
        name = f"ping-{ip_address(address).packed.hex()}"
        self._log = machine.folder / f"{name}.log"
        self._log.write_text("")
        self._process = machine.start(name, f"ping -n -i {interval_s} {address}")
        eventually(lambda: self.answered() > 0)

    def _answers(self):
        return re.findall(r"icmp_seq=(\d+) ttl=\d+ time=([\d.]+) ms", self._log.read_text())

    def answered(self):
        return len(self._answers())

    def round_trips_ms(self):
        return [float(time) for _, time in self._answers()]

    def stop(self):
        """Returns how many there were. The last few may still be under way, so it goes on a little and judges the rest."""
        judged = max(int(number) for number, _ in self._answers()) + 20
        eventually(lambda: self.answered() > judged + 30)
        self._process.signal(signal.SIGINT)
        eventually(lambda: "\nrtt " in self._log.read_text())  # its last words, which may outlast its parent
        numbers = [number for text, _ in self._answers() if (number := int(text)) <= judged]
        lost, repeated = sorted(set(range(1, judged + 1)) - set(numbers)), len(numbers) - len(set(numbers))
        assert (lost, repeated) == ([], 0), f"{len(lost)} lost and {repeated} repeated in {self._log}"
        return judged


class Capture:
    """All VXLAN on a machine's uplink, as tshark decodes it."""

    # Where a TCP checksum comes to zero, Linux writes 0xffff. That adds up, but tshark calls it bad.
    FAULTY = " || ".join(["!vxlan", "_ws.malformed", "_ws.expert.severity == error", "(tcp.checksum.status == 0 && !tcp.checksum.ffff)",
                          *(f"{p}.checksum.status == 0" for p in ("ip", "udp", "icmp", "icmpv6"))])

    def __init__(self, world, machine):
        # Outer checksums are otherwise left for a network card to fill in.
        world.run("ethtool -K underlay tx off")
        machine.run("ethtool -K uplink tx off")
        self._machine = machine
        self._process = machine.start("dumpcap", "dumpcap -q -B 32 -i uplink -f 'udp port 4789' -w - > capture.pcap")
        eventually(lambda: "File:" in (machine.folder / "dumpcap.log").read_text())

    def stop(self):
        self._process.signal(signal.SIGTERM)
        log = self._machine.folder / "dumpcap.log"
        eventually(lambda: "dropped on interface" in log.read_text())
        assert re.search(r"dropped on interface 'uplink': \d+/0 ", log.read_text())

    def count(self, *display_filters):
        checks = " ".join(f"-o {protocol}.check_checksum:TRUE" for protocol in ("ip", "udp", "tcp"))
        # Transfers and traceroute's probes carry noise, which their random source ports would pass off as some protocol.
        noise = "-d tcp.port==5001,data -d udp.port==33434-33689,data"
        table = self._machine.run(f"tshark -n -q -r capture.pcap {checks} {noise} -z 'io,stat,0,{','.join(display_filters)}'")
        row = next(line for line in table.splitlines() if "<>" in line)
        return [int(cell) for cell in row.split("|")[2:2 + 2 * len(display_filters):2]]

    def assert_sound(self, *expected):
        """Nothing is malformed, and there are packets that match each of those filters."""
        faulty, *counts = self.count(self.FAULTY, *expected)
        assert faulty == 0, self._machine.folder / "capture.pcap"
        assert all(counts), dict(zip(expected, counts))
