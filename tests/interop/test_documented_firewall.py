"""Controllers form their cluster behind the firewall that docs/installing.md prescribes."""

import re
from pathlib import Path

from spread_site import MachineSite, comes_to_pass

GUIDE = (Path(__file__).parents[2] / "docs/installing.md").read_text()


def loopback_rule():
    """What the guide's table opens on 127.0.0.1: the ports in that row, or all if it names none."""
    rows = [row for row in GUIDE.splitlines() if row.startswith("|") and "127.0.0.1" in row]
    ports = rows and re.search(r"TCP (\d+) to (\d+)", rows[0])
    return f"ip daddr 127.0.0.1 tcp dport {ports[1]}-{ports[2]} accept" if ports else "iif lo accept"


def play(world, loopback):
    def put_up_firewalls(site):
        nodes = ", ".join(site.addresses.values())
        controllers = ", ".join(site.addresses[name] for name in site.names("controller"))
        for machine in site.machines.values():
            machine.run("nft -f -", stdin=f"""table ip guide {{ chain arrivals {{
                type filter hook input priority 0; policy drop
                ct state established,related accept
                ip saddr {{ {nodes} }} meta l4proto {{ tcp, udp }} th dport 7400-7432 accept
                ip saddr {{ {controllers} }} tcp dport 7478-7480 accept
                {loopback}
                udp dport 4789 accept
                ip saddr {site.workstation} tcp dport {{ 7480, 7481 }} accept
                ip daddr 127.0.0.1 counter; }}; }}""")

    site = MachineSite(world, controllers=3, hosts=1, io_nodes=1, fast_path="udp", prepare=put_up_firewalls, wait=False)

    def status():
        return site.perch("status 2>&1", check=False)

    assert comes_to_pass(lambda: re.search(r"Controllers +3/3", status()), 60), status()


def test_the_site_starts_behind_the_guides_firewall(world):
    play(world, loopback_rule())


def test_control_every_port_of_127_0_0_1_is_open(world):
    play(world, "ip daddr 127.0.0.1 accept")
