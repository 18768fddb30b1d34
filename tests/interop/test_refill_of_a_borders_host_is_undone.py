"""Eight hosts are alike. Those with a border keep twice its memory free, and so have fewer customers than the others.
A refill of such a host, as at the end of each `perch patch`, must end, and nothing may undo its moves.
`expected_routes` and `copy_mb_per_s` stand in for tables of 8 MB, whose copies take 0.2 s."""

import time
from contextlib import closing

import pytest
from api_requests import log_of, run_perch
from border_network import Network
from recoveries import rows, wait_until_protected
from scripted_router import vpn_update
from world import eventually

pytestmark = pytest.mark.long

PE, MEMORY_MB, RDS, CUSTOMERS, ROUTES = "100.64.0.50", 200, 12_000, 38, 30_000
CAPACITY = ((MEMORY_MB - 20) / 1.1 * 0.85 - 24) * 2**20


@pytest.mark.known_bug("QM6", r"[1-9]\d* of its moves were undone")
@pytest.mark.parametrize("fitting", [8.6, 10.6], ids=["its_share_is_too_much", "control_its_share_fits"])
def test_a_refill_is_not_undone(world, fitting):
    """A host's share is nine customers and a border. Beside that border's reserve, so many customers fit."""
    settings = f"memory_mb: {MEMORY_MB}\ncopy_mb_per_s: 1"
    with closing(Network(world, hosts=8, node_settings=settings)) as net:
        site = net.site
        for address, border in (PE, "a"), ("100.64.0.51", "b"):
            reflector = net.add_pe(address, hold_s=90)
            net.borders["ams"]["peers"].append({"address": address, "border": border, "vpns": "all"})
            for number in range(RDS):
                reflector.offer(number, vpn_update(["20.0.0.0/24"], 1 + number, [2 + number], PE))
            prefixes = [f"21.{number >> 8}.{number & 255}.0/24" for number in range(ROUTES)]
            for at in range(0, ROUTES, 200):
                reflector.offer(prefixes[at], vpn_update(prefixes[at:at + 200], 1, [1], PE))
        net.apply()
        eventually(lambda: all(site.customer(f"border:{each}")["routes"] >= RDS for each in "ab"))

        def apply(count, expected_routes):
            config = {"tenant": "bank", "expected_routes": expected_routes,
                      "vpn": {"external": True, "import_targets": ["64500:1"], "export_targets": ["64500:1"]}}
            site.apply(net.document("ams") | {"customers": [{"name": f"c{n}", **config} for n in range(count)]})
            eventually(lambda: all(row["routes"] >= ROUTES for row in rows(site).values()))
            time.sleep(3)

        apply(1, ROUTES)
        border, first = site.customer("border:a"), site.customer("c0")
        planned_bytes = (CAPACITY - 3 * border["memory_bytes"]) / fitting
        routes = first["routes"] + int(planned_bytes - first["memory_bytes"]) // 100
        apply(CUSTOMERS, routes)
        wait_until_protected(site)

        def moves():
            return [line.split("event=moved ")[1] for line in log_of(site, "controller-0").splitlines()
                    if "event=moved " in line]

        time.sleep(10)
        before = len(moves())
        time.sleep(5)
        assert len(moves()) == before, "the site is not at rest"
        refill = run_perch(site, f"refill {' '.join(site.names('host'))} --timeout 30")
        ended = len(moves())
        time.sleep(10)
        print(f"seen: a border has {border['memory_bytes'] >> 20} MB, and a customer {routes} routes.",
              f"The refill made {ended - before} moves, and {len(moves()) - ended} more followed in 10 s",
              *moves()[-6:], sep="\n  ")
        undone = [move for move in moves()[before:] if 'cause="load"' in move]
        assert refill.returncode == 0 and not undone, f"{len(undone)} of its moves were undone. {refill.stderr}"
