"""The night of docs/patching.md by the real clock, with BIRD and FRR routers under traffic.
Each report is held against what the machines, the routers and the probes saw."""

import json
import re
import time
from contextlib import closing
from typing import Any

import pytest
from backbone import Backbone
from perch_site import Site
from routers import Bird, Frr, Route
from test_patching import Machines, all_well, log_of, patch
from witness import EAST, WEST, Traffic
from world import World, eventually

RACKS = 6


def pauses_us(site: Site, event: str) -> list[int]:
    """For how long gates say that they held frames, as a term began or ended there."""
    return [int(pause) for node in site.names("io")
            for pause in re.findall(rf"event={event} .* pause_us=(\d+)", log_of(site, node))]


@pytest.mark.long
def test_two_nights_cost_no_session_and_no_packet_and_the_reports_are_true(world: World) -> None:
    with closing(Backbone(world, Bird, hold_s=3, hosts=RACKS, io_nodes=RACKS, controllers=3, racks=RACKS)) as backbone:
        site, folder = backbone.site, world.folder
        for number in range(4):
            vpn = dict.fromkeys(["import_targets", "export_targets"], [f"64500:{number + 1}"])
            customer = backbone.add_customer(f"c{number}", vpn=vpn)
            for daemon, asn, address in (Bird, 65001, WEST), (Frr, 65002, EAST):
                link = customer.add_router(asn, [Route(f"{address[:-2]}.0/24")], daemon=daemon)
                link.router.run(f"ip address add {address}/32 dev lo")
        backbone.start()
        eventually(lambda: all_well(site))
        eventually(lambda: all(each.links[0].reaches(f"-I {WEST} {EAST}") for each in backbone.customers))
        (folder / "probe").write_text('#!/bin/sh\necho "$@" >>probed\ntest ! -e broken\n')
        (folder / "probe").chmod(0o755)

        def updates() -> list[int]:
            return [link.router.updates_from(link.session.address) for link in backbone.links]

        def night(options: str, status: int, outcome: str) -> Any:
            line = f"patch --by rack --json --check './probe {{nodes}}' --run '{Machines.COMMAND}' {options}"
            *printed, exited = site.perch(f"{line} 2>>said && echo 0 || echo $?").splitlines()
            (report,) = json.loads("\n".join(printed))["sites"]
            (kept,) = site.json("patch-report")["patches"]
            print(report, site.perch("patch-report"), sep="\n")
            assert (int(exited), report["outcome"]) == (status, outcome)
            for each in report, kept:
                assert (each["outcome"], each["other_resets"], each["overran_s"]) == (outcome, {}, 0)
                assert sorted(each["patched"]) == sorted(machines.names())
                assert sorted(each["patched"] + each["left"]) == sorted(site.addresses)
                assert each["waves"] == len({name.split("-")[1] for name in machines.names()})
            assert not any("drain" in node for node in site.json("nodes")["nodes"])
            backbone.assert_no_reset()
            return report

        heard = updates()
        with closing(Machines(site)) as machines, closing(Traffic(backbone.customers)) as traffic:
            night("--rack rack-4 --soak 2s --until +1h", 0, "racks_finished")
            assert sorted(machines.names()) == ["host-4", "io-4"]

            end = int(time.time()) + 30
            until = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(end))
            first = night(f"--resume --soak 8s --until {until}", 3, "window_ended")
            assert time.time() < end and 1 < first["waves"] < RACKS - 1

            (folder / "broken").touch()
            failed = night("--resume --until +1h", 1, "failed")
            assert failed["waves"] == first["waves"] + 1
            (folder / "broken").unlink()
            last = night("--resume --until +1h", 0, "finished")

            time.sleep(1)  # for the last packets
            assert not any(traffic.gaps(each.name) for each in backbone.customers)
            assert (traffic.misdelivered, traffic.duplicates, updates()) == ([], [], heard)
        assert sorted(machines.names()) == sorted(site.addresses)
        assert set((folder / "probed").read_text().split()) == set(site.addresses)
        assert last["worst_interrupted"] in [each.name for each in backbone.customers]
        assert round(last["worst_interruption_s"] * 1e6) >= max(pauses_us(site, "started"))


def test_the_moves_of_gates_count_as_interruptions(world: World) -> None:
    with closing(Backbone(world, Bird, io_nodes=3)) as backbone, closing(Machines(backbone.site)):
        site = backbone.site
        backbone.add_customer("acme").add_router(65001)
        backbone.start()
        eventually(lambda: all_well(site))
        assert patch(site, "--only io")[0] == 0
        held_us = max(pauses_us(site, "left"))
        assert held_us > 0
        assert round(site.json("patch-report")["patches"][0]["worst_interruption_s"] * 1e6) >= held_us
