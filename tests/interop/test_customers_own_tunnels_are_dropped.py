"""A customer runs MPLS in UDP between two of its own routers, in a site that has a gateway."""

import json

from loopback_site import Site


def test_a_site_must_say_where_its_pes_are_and_then_forwards_them(tmp_path):
    with Site(tmp_path, hosts=1, io_nodes=1) as site:
        config = site.config(borders=True)
        del config["core"]["remote_subnets"]
        circuits = [{"name": f"lan{n}", "vni": 7 + n, "switches": ["127.0.0.1"], "addresses": [f"10.0.{n}.1/24"]}
                    for n in range(2)]
        document = {"site": config, "customers": [{"name": "acme", "circuits": circuits}]}
        refused = site.run("apply", "-f", "-", text=json.dumps(document))
        assert refused.returncode == 2 and f"lists its own subnet, {config['core']['subnet']}" in refused.stderr
        config["core"]["remote_subnets"] = [config["core"]["subnet"]]
        site.apply(document, "--wait")
        trace = site.perch("trace", "acme", "10.0.0.2", "10.0.1.2", "--protocol", "udp", "--port", 6635, "--json")
        assert "tunnel_port" not in trace
        assert "lan1" in trace
