"""Border B's owner crashes while its shadow is behind. The customers' own copies are on other hosts."""

import time
from contextlib import closing

import pytest
from border_network import Network, vpn
from recoveries import rows

pytestmark = pytest.mark.long


def resets_of_protected_customers(world, is_shadow_behind):
    with closing(Network(world, hosts=7)) as net:
        site = net.site
        offices = [
            net.add(f"office{number}", f"10.{number}.0.0/16", tenant="bank", vpn=vpn(1)) for number in range(1, 7)]
        net.apply()
        net.wait_until_healthy()
        time.sleep(5)
        before = rows(site)
        owner, shadow = (before["border:b"][seat] for seat in ("owner", "shadow"))
        apart = [
            link for link in offices
            if not {before[link.customer.name][seat] for seat in ("owner", "shadow")} & {owner, shadow}]
        assert apart and all(before[link.customer.name]["protected"] for link in apart)

        if is_shadow_behind:  # nothing from the owner reaches another host, so no new shadow can be made either
            others = ", ".join(site.addresses[host] for host in site.names("host") if host != owner)
            world.run("nft -f -", stdin=f"""table ip cut {{ chain arrivals {{ type filter hook input priority 0;
                ip saddr {site.addresses[owner]} ip daddr {{ {others} }} drop; }}; }}""")
        for number in range(15):  # past the 700 ms for which a silent shadow is awaited
            apart[0].announce(f"10.100.{number}.0/24")
            time.sleep(0.1)
        site.kill(owner)
        time.sleep(12)
        after = rows(site)
        resets = [after[link.customer.name]["resets"] - before[link.customer.name]["resets"] for link in apart]
        print("seen: resets", resets, "and lost routes", [len(link.router.losses()) for link in offices])
        return sum(resets)


@pytest.mark.known_bug("RV16", "resets_of_protected_customers")
def test_no_session_of_a_protected_customer_is_reset(world):
    assert resets_of_protected_customers(world, is_shadow_behind=True) == 0


def test_control_none_is_if_the_shadow_is_in_step(world):
    assert resets_of_protected_customers(world, is_shadow_behind=False) == 0
