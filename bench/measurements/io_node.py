"""One I/O node beside a bare relay (bench/udp_relay.cc), for each second of CPU.

A customer's packet passes the I/O node twice, to its host and back. With plain VXLAN it counts once, as the
node then takes and sends one datagram of its own for it.

With bundles, `io_bundled_vs_relay` compares the bytes through the sockets. A byte that comes in and goes out counts
once, for the relay too. A packet is taken to be worth one frame
and one short record; their mean sizes are worked out below. `io_carried_vs_relay` counts the frame on both passes
instead, which is what a relay would have to move for the same traffic.
"""
import json
import subprocess

from harness import BUILD, Invalid, at_least, lab

KEYS = {"io_plain_vs_relay": at_least(0.7), "io_bundled_vs_relay": at_least(0.6)}

IMIX = [64] * 7 + [576] * 4 + [1500]
ETHERNET, VXLAN, MPLS_IN_UDP, BUNDLE = 14, 8, 32, 8900
# Half the packets come from the backbone, and seven in eight of the others go there.
MEAN_FRAME = sum(IMIX) / len(IMIX) + ETHERNET + MPLS_IN_UDP * (1 / 2 + 7 / 16) / 2
# A frame's place in a bundle outside, and the mean of its head and its splice, each with a record's header.
ENTRY, RECORD = 6, 18 + 7 + ETHERNET + (24 + 12) / 2 + MPLS_IN_UDP * (1 / 2 + 7 / 16) / 2


def relay(sizes):
    """The better of its figures with a sink that spins and with one that naps."""
    commands = ([BUILD / "bench/udp_relay", "1", nap_us, *map(str, sizes)] for nap_us in ("0", "100"))
    busy = [one for one in map(json.loads, map(subprocess.check_output, commands)) if one["batches_filled"] >= 0.9]
    if not busy:
        raise Invalid("the relay was not kept busy")
    return max(busy, key=lambda one: one["bytes_per_cpu_s"])


def packets_per_cpu_s(run, framing, first, step):
    """At the highest rate that holds."""

    def play_at(pps):
        branch = {"group": "branch", "count": 300, "routes": {"min": 50, "max": 5000, "skew": 0.7}, "sessions": 30}
        load = {"pps": pps, "sizes": "imix", "framing": framing, "customer_skew": 0.8, "churn_per_s": 500}
        fleet = {"controllers": 1, "io_nodes": 1, "hosts": 4}
        scenario = {"name": f"io-{framing}-{pps}", "fleet": fleet, "customers": [branch], "load": load, "run_s": 4}
        return lab.play(run, scenario, must_pass=False)

    _, report = lab.highest_rate(f"io-{framing}", play_at, first, step)
    return report["pps_delivered"] * report["lab"]["load_s"] / report["cpu_s"]["io"]


def measure(run):
    relay_pps = relay([size + ETHERNET + VXLAN for size in IMIX])["datagrams_per_cpu_s"]
    relay_bytes = relay([BUNDLE])["bytes_per_cpu_s"]
    plain = packets_per_cpu_s(run, "plain", 250_000, 50_000)
    bundled = packets_per_cpu_s(run, "bundled", 1_200_000, 200_000)
    return {
        "io_plain_vs_relay": plain / relay_pps,
        "io_bundled_vs_relay": (MEAN_FRAME + ENTRY + RECORD) * bundled / relay_bytes,
        "io_carried_vs_relay": 2 * MEAN_FRAME * bundled / relay_bytes,
        "io_plain_packets_per_cpu_s": plain,
        "io_bundled_packets_per_cpu_s": bundled,
        "relay_datagrams_per_cpu_s": relay_pps,
        "relay_bundle_bytes_per_cpu_s": relay_bytes,
    }
