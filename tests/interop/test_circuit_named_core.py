"""The scrape tells a circuit named `core` from the way to the backbone."""

import re
from contextlib import closing

from backbone import Backbone
from hosts import Host
from routers import Bird
from world import eventually


def scraped_circuits(site):
    text = site.world.run(f"""curl -fsS --noproxy '*' --cacert site/controller-0/ca.pem \
        -H "Authorization: Bearer $(sed -n 's/^ *token: *//p' site/admin.yaml)" \
        https://{site.addresses['controller-0']}:7480/v1/metrics/circuits""", check=False)
    return sorted(re.findall(r'perch_circuit_sent_bytes_total\{.*circuit="(.*)"\}', text))


def test_it_has_a_series_of_its_own(world):
    with closing(Backbone(world, Bird)) as net:
        Host(net, net.add_customer("acme"), 1).circuit["name"] = "core"
        net.start()
        eventually(lambda: scraped_circuits(net.site) == ["core", "customer:core"])
