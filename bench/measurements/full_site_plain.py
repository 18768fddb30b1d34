"""full-site.yaml with one frame to a datagram: the rate that its six I/O nodes hold."""
import math

from harness import Invalid, lab

KEYS = {"plain_site_pps": None, "plain_site_io_nodes_for_2_mpps": None}
OPTIONAL = True


def measure(run):
    scenario = lab.scenario("full-site")

    def attempt(pps):
        load = scenario["load"] | {"pps": pps, "framing": "plain"}
        plain = scenario | {"name": f"plain-site-{pps}", "load": load, "expect_at_least": {}}
        return lab.holds(lab.play(run, plain, must_pass=False), pps)

    held = lab.highest_rate(attempt, 800_000, 200_000)
    if held == 0:
        raise Invalid("no rate held")
    needed = math.ceil(2_000_000 / held * scenario["fleet"]["io_nodes"])
    return {"plain_site_pps": held, "plain_site_io_nodes_for_2_mpps": needed}
