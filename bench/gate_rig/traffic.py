"""What is sent through a router: the load of gate_load, pings, and one TCP flow."""

import json
import re
import statistics
import subprocess
import time
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from . import site
from .wire import Wire


@dataclass
class Rate:
    per_s: float
    per_cpu_s: float
    per_softirq_s: float
    wrong: float
    lost_share: float


def cpu_s(threads: Sequence[int]) -> float:
    return sum(int(Path(f"/proc/{thread}/schedstat").read_text().split()[0]) for thread in threads) / 1e9


@dataclass
class Load:
    program: Path
    prefix_file: Path
    seed: int

    def offer(self, wire: Wire, traffic: str, cores: Sequence[int], softirqs: Sequence[int],
              threads: Sequence[int] = ()) -> Rate:
        """The switch's end shares the router's cores, and is not counted."""
        with ExitStack() as stack:
            words = [self.program, wire.switch_device, traffic, self.prefix_file, self.seed, wire.gate.path, *cores]
            load = wire.switch.start(stack, " ".join(map(str, words)), stdin=subprocess.PIPE, stdout=subprocess.PIPE)

            def sample(after_s: float) -> list[float]:
                assert load.stdin and load.stdout
                time.sleep(after_s)
                print(file=load.stdin, flush=True)
                counts = map(float, load.stdout.readline().split())
                return [*counts, time.monotonic(), cpu_s(softirqs), cpu_s(threads)]

            _, before, after = sample(0), sample(1), sample(2)
        right, wrong, replaced, seconds, softirq_s, threads_s = (end - start for start, end in zip(before, after))
        lost_share = replaced / right if right else 1
        return Rate(right / seconds, right / (softirq_s + threads_s), right / (softirq_s or 1), wrong, lost_share)


class Hosts:
    """The two Linux hosts. Without offloads the veth is a wire, which carries only whole frames with checksums."""

    def __init__(self, wire: Wire, offloads: bool):
        self._west, self._east = wire.hosts
        self._far = site.router_address(site.HOSTS_CUSTOMER, 1)
        for end, device in wire.ends:
            end.run(f"ethtool -K {device} tx {'on' if offloads else 'off'}")
        self._west.run(f"ping -c 10 -i 0.1 -w 20 {self._far}")

    def ping_us(self, core: int) -> float:
        times = re.findall(r"time=([\d.]+)", self._west.run(f"taskset -c {core} ping -n -c 500 -i 0.002 {self._far}"))
        return 1000 * statistics.median(map(float, times))

    def tcp_gbit_s(self, sender_core: int, receiver_core: int, options: str = "-t 2") -> float:
        with ExitStack() as stack:
            command = f"taskset -c {receiver_core} iperf3 --server --forceflush"
            server = self._east.start(stack, command, stdout=subprocess.PIPE)
            assert server.stdout and server.stdout.readline()
            flow = self._west.run(f"taskset -c {sender_core} timeout 20 iperf3 -c {self._far} {options} -O 1 --json")
        return float(json.loads(flow)["end"]["sum_received"]["bits_per_second"]) / 1e9
