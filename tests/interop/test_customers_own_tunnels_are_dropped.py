"""A customer runs MPLS in UDP between two of its own routers, in a site that has a gateway."""

import pytest
from loopback_site import Site


@pytest.mark.known_bug("KN140", "tunnel_port")
@pytest.mark.parametrize("lists_subnets", [False, True], ids=["by_default", "control_subnets_listed"])
def test_they_are_forwarded(tmp_path, lists_subnets):
    with Site(tmp_path, hosts=1, io_nodes=1) as site:
        config = site.config(borders=True)
        config["core"]["remote_subnets"] = [config["core"]["subnet"]] * lists_subnets
        circuits = [{"name": f"lan{n}", "vni": 7 + n, "switches": ["127.0.0.1"], "addresses": [f"10.0.{n}.1/24"]}
                    for n in range(2)]
        site.apply({"site": config, "customers": [{"name": "acme", "circuits": circuits}]}, "--wait")
        trace = site.perch("trace", "acme", "10.0.0.2", "10.0.1.2", "--protocol", "udp", "--port", 6635, "--json")
        assert "tunnel_port" not in trace
        assert "lan1" in trace
