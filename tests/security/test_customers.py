"""One customer attacks another, from its own circuit."""

import subprocess

import pytest
from backbone import CORE_VNI, REFLECTOR
from intruder import Tap, ethernet, labelled, udp_packet, udp_socket, vxlan
from target import shared_target, target  # noqa: F401
from world import ENVIRONMENT, eventually

POISON = b"this is not for the victim"
TO_EAST = udp_packet("10.1.1.2", "10.1.2.2", 9, POISON)
ANY_MAC = "02:00:00:00:00:99"
MPLS_IN_UDP = 6635


def inject(target, machine, vni, frame):
    """As that machine's switch, to every I/O node."""
    with udp_socket(machine, machine.address) as udp:
        for address in target.site.io_addresses:
            udp.sendto(vxlan(vni, frame), (address, 4789))


def drops(target, tenant, reason):
    return target.site.json(f"show circuits {tenant.name}")["drops"].get(reason, 0)


def through_core(identity, label):
    return ethernet(identity["mac"], ANY_MAC, udp_packet(REFLECTOR, identity["address"], MPLS_IN_UDP, labelled(label, TO_EAST)))


@pytest.mark.parametrize("way", ["circuit", "core"])
def test_the_same_frames_arrive_if_they_come_by_the_right_way(target, way):
    victim, tap = target.victim, Tap(target.victim.east.machine)
    if way == "circuit":
        inject(target, victim.west.machine, victim.west.vni, ethernet(victim.identity["mac"], ANY_MAC, TO_EAST))
    else:
        inject(target, target.backbone.reflector.machine, CORE_VNI, through_core(victim.identity, victim.identity["label"]))
    eventually(lambda: tap.saw(POISON), within_s=10)


def test_another_customers_vni(target):
    victim = target.victim
    with target.victim_never_sees(POISON), target.dropped(victim["gate"], "wrong_switch"):
        inject(target, target.mallory.west.machine, victim.west.vni, ethernet(victim.identity["mac"], ANY_MAC, TO_EAST))


def test_the_core_circuits_vni(target):
    identity = target.victim.identity
    with target.victim_never_sees(POISON), target.dropped(target.victim["gate"], "wrong_switch"):
        inject(target, target.mallory.west.machine, CORE_VNI, through_core(identity, identity["label"]))


def test_another_customers_mac_address(target):
    west = target.mallory.west
    with target.victim_never_sees(POISON), target.dropped(target.mallory["gate"], "wrong_destination"):
        inject(target, west.machine, west.vni, ethernet(target.victim.identity["mac"], ANY_MAC, TO_EAST))


def test_an_address_that_both_customers_have_stays_with_the_sender(target):
    mallory, tap = target.mallory, Tap(target.mallory.east.machine)
    with target.victim_never_sees(POISON):
        inject(target, mallory.west.machine, mallory.west.vni, ethernet(mallory.identity["mac"], ANY_MAC, TO_EAST))
        eventually(lambda: tap.saw(POISON), within_s=10)


@pytest.mark.parametrize("how, reason", [("bare", "labelled"), ("to its own sandbox", "labelled"), ("to the victim's", "no_route")])
def test_another_customers_label(target, how, reason):
    mallory, victim = target.mallory, target.victim.identity
    payload = labelled(victim["label"], TO_EAST)
    to = mallory.west.ours["ipv4"] if how == "to its own sandbox" else victim["address"]
    frame = (ethernet(mallory.identity["mac"], ANY_MAC, payload, 0x8847) if how == "bare" else
             ethernet(mallory.identity["mac"], ANY_MAC, udp_packet("10.1.1.2", to, MPLS_IN_UDP, payload)))
    before = drops(target, mallory, reason)
    with target.victim_never_sees(POISON):
        inject(target, mallory.west.machine, mallory.west.vni, frame)
        eventually(lambda: drops(target, mallory, reason) > before, within_s=10)


def test_one_customers_label_at_anothers_address_from_the_backbone(target):
    with target.victim_never_sees(POISON):
        frame = through_core(target.victim.identity, target.mallory.identity["label"])
        inject(target, target.backbone.reflector.machine, CORE_VNI, frame)
        eventually(lambda: drops(target, target.victim, "wrong_label") == 1, within_s=10)


def test_a_vni_is_not_given_again_while_its_old_gate_is_cut_off_from_the_controllers(target):
    site, first, second = target.site, target.mallory, target.victim
    gate, controller = site.addresses[first["gate"]], site.addresses["controller-0"]
    switch = first.west.machine
    circuit = {"name": "passed-on", "vni": 3000, "switches": [switch.address], "addresses": ["10.1.9.1/24"]}
    first.customer.config["circuits"].append(circuit)
    target.backbone.apply()
    frame, tap = ethernet(first.identity["mac"], ANY_MAC, TO_EAST), Tap(first.east.machine)

    def apply(*tenants):
        document = str({"customers": [tenant.customer.config for tenant in tenants]})
        return subprocess.run(target.world.command("perch --config site/admin.yaml apply -f -"), env=ENVIRONMENT,
                              input=document, capture_output=True, text=True).stderr

    target.world.run("nft -f -", stdin=f"""table ip cut {{ chain arrivals {{ type filter hook input priority 0;
        ip saddr {gate} ip daddr {controller} drop; ip saddr {controller} ip daddr {gate} drop; }}; }}""")
    second.customer.config["circuits"].append(first.customer.config["circuits"].pop())
    assert "3000" in apply(first, second)
    assert apply(first) == ""
    assert "has not yet confirmed" in apply(second)

    target.world.run("nft delete table ip cut")
    eventually(lambda: apply(second) == "")
    inject(target, switch, 3000, frame)
    inject(target, switch, first.west.vni, frame.replace(POISON, POISON.upper()))
    eventually(lambda: tap.saw(POISON.upper()), within_s=10)
    assert not tap.saw(POISON)
