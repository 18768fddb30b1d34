"""A customer's router might reach another site's core, so no tunnel to there may get as far as that router."""

import json
from contextlib import closing

import yaml
from hosts import Host
from partitions import drain, send, udp_at, with_borders
from world import eventually

FAR_BORDER, FAR_SANDBOX = "100.65.255.253", "100.65.128.1"


def test_a_customers_tunnel_to_another_site_is_dropped_without_remote_subnets(world):
    with closing(with_borders(world, {"peers": [{"address": FAR_BORDER, "role": "site", "border": "a"}]})) as net:
        florist = net.add_customer("florist", vpn={})
        shop, router = Host(net, florist, 1), Host(net, florist, 2)
        florist.config["static_routes"] = [{"prefix": "0.0.0.0/0", "via": [router.address["ipv4"]]}]
        router.run(f"ip address add {FAR_SANDBOX} dev lo")
        net.apply()
        net.site.perch("backup saved")
        file = world.folder / "saved"
        backup = yaml.safe_load(file.read_text())
        del backup["site"]["core"]["remote_subnets"]  # as an earlier release may have stored it
        file.write_text(json.dumps(backup))
        net.site.perch("restore saved --replace --wait")
        assert "remote_subnets" not in net.site.json("get site")["config"]["core"]

        def arrivals(port):
            with udp_at(router.machine, FAR_SANDBOX, port) as listener:
                send(shop.machine, shop.address["ipv4"], (FAR_SANDBOX, port))
                return len(drain(listener))

        eventually(lambda: net.site.customer("florist")["forwarding"] == "gate" and arrivals(5000) == 10)
        assert arrivals(6635) == 0
