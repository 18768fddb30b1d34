"""What the sessions have found out about a faulty gateway does not keep them from going back to the last release."""

import re
from contextlib import closing

import pytest
from borders import BehindBorders
from earlier_builds import RELEASE_0_2_1, programs_of
from routers import Route
from test_patching import Machines, log_of, patch
from world import eventually

pytestmark = pytest.mark.long


def test_sessions_go_back_with_the_size_that_they_have_found(world):
    with closing(BehindBorders(world, hold_s=30)) as net:
        site = net.site
        head = net.add_customer("head").add_router(65001).router
        branch = net.add_customer("branch").add_router(65002).router
        net.start()
        net.wait_until_well()
        for gateway in net.gateways:
            gateway.run("ip link set vx100 mtu 1500")
        net.gateways[1].run("nft 'table ip acl { chain through { type filter hook forward priority 0; "
                            "ip protocol icmp drop; }; }'")

        def passes_by_both_borders(first_octet, total):
            head.announce(*(Route(f"{first_octet}.{n // 256}.{n % 256}.0/24") for n in range(1000)))
            eventually(lambda: sum(peer["accepted"] for peer in site.peers("branch").values()) == 2 * total, 20)
            eventually(lambda: len(branch.prefixes()) == total)

        passes_by_both_borders(20, 1000)
        eventually(lambda: "not_forwarding" in site.perch("show neighbours branch"))
        site.perchd = programs_of(RELEASE_0_2_1) / "perchd"
        with closing(Machines(site)):
            status, output = patch(site, f'--only host --to "$({site.perchd} --version)"')
        assert status == 0, output
        passes_by_both_borders(21, 2000)
        listing = site.json("get customers")
        assert [each["resets"] for each in listing["customers"] + listing["borders"]] == [0] * 4
        for host in site.names("host"):
            assert not re.findall("event=(?:copy|replay)_failed.*", log_of(site, host))
