"""An office is sold: it leaves the seller's VPN and gets the buyer as its tenant. The seller's target is then held."""

import json

from loopback_site import Site


def who_may_take_the_target(tmp_path, circuits_left):
    def customer(name, vni, tenant, number):
        return site.customer(name, vni, tenant=tenant,
                             vpn={key: [f"64500:{number}"] for key in ("import_targets", "export_targets")})

    def office(tenant, number, circuits=2):
        config = customer("office", 7, tenant, number)
        second = config["circuits"][0] | {"name": "second", "vni": 8, "addresses": ["10.8.0.1/24"]}
        return config | {"circuits": [*config["circuits"], second][:circuits]}

    def may_take(tenant):
        document = json.dumps({"customers": [customer("other", 9, tenant, 1)]})
        return site.run("apply", "-f", "-", "--check", text=document).returncode == 0

    with Site(tmp_path, hosts=2, io_nodes=1) as site:
        site.apply({"site": site.config(), "customers": [office("seller", 1)]}, "--wait")
        site.apply({"customers": [office("buyer", 2)]}, "--wait")
        site.apply({"customers": [office("buyer", 2, circuits_left)]}, "--wait")
        return [tenant for tenant in ("seller", "buyer") if may_take(tenant)]


def test_it_stays_the_sellers_when_a_circuit_is_changed_next(tmp_path):
    assert who_may_take_the_target(tmp_path, circuits_left=1) == ["seller"]


def test_control_with_no_second_change(tmp_path):
    assert who_may_take_the_target(tmp_path, circuits_left=2) == ["seller"]
