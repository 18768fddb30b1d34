"""docs/patching.md: a patch stops if "a session is reset, unless its router chose that. A router that falls silent ...
is not excused", and its report has "the sessions that were reset"."""

import time
from contextlib import closing

from night_shift import fall_silent, held_patch, start_acme
from test_patching import Machines
from world import eventually


def patch_while_a_router_falls_silent(world, bounces_a_circuit):
    """The other router has flapped twice before the patch."""
    _, site, acme = start_acme(world, hold_s=3)
    flapper, victim = acme.links
    for _ in range(2):
        fall_silent(acme, flapper)
    with closing(Machines(site)), held_patch(site) as patch:
        if bounces_a_circuit:
            site.perch("disable acme acme0")
            patch.wait_for_a_look()
            site.perch("enable acme acme0")
            patch.wait_for_a_look()
        fall_silent(acme, victim)
    return patch


def test_a_reset_stops_the_patch_after_another_circuit_was_disabled_and_enabled(world):
    patch = patch_while_a_router_falls_silent(world, bounces_a_circuit=True)
    assert patch.status == 1 and "reset" in patch.output, patch.output


def test_control_a_reset_stops_the_patch(world):
    patch = patch_while_a_router_falls_silent(world, bounces_a_circuit=False)
    assert patch.status == 1 and "reset" in patch.output, patch.output


def test_a_patch_by_rack_notices_that_a_customer_lost_both_copies_and_all_sessions(world):
    backbone, site, acme = start_acme(world, hosts=5, io_nodes=5, racks=5)
    with closing(Machines(site)), held_patch(site, "--by rack --only host,io") as patch:
        connections = [link.router.connections() for link in acme.links]
        hosts = [site.customer("acme")[seat] for seat in ("owner", "shadow")]
        site.kill(*hosts)
        time.sleep(3)
        for host in hosts:
            site.start(host)
        backbone.wait_until_established()
        eventually(lambda: all(link.router.connections() != old for link, old in zip(acme.links, connections)))
    assert patch.status == 1, patch.output
