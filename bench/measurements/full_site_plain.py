"""full-site.yaml with one frame to a datagram: the rate that its six I/O nodes hold."""
import math

from harness import lab

KEYS = {"plain_site_pps": None, "plain_site_io_nodes_for_2_mpps": None}
OPTIONAL = True


def measure(run):
    scenario = lab.scenario(run, "full-site")

    def play_at(pps):
        load = scenario["load"] | {"pps": pps, "framing": "plain"}
        plain = scenario | {"name": f"plain-site-{pps}", "load": load, "expect_at_least": {}}
        return lab.play(run, plain, must_pass=False)

    held, _ = lab.highest_rate("plain-site", play_at, 500_000, 100_000)
    needed = math.ceil(2_000_000 / held * scenario["fleet"]["io_nodes"])
    return {"plain_site_pps": held, "plain_site_io_nodes_for_2_mpps": needed}
