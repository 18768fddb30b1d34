"""Linux hosts that configure themselves, and routers that have only static routes and BFD."""

from contextlib import closing

from backbone import Backbone
from hosts import FAMILIES, Host
from routers import Bird
from upheavals import upheavals
from world import eventually

OFFICE = "172.24.0.0/24"
OFFICE_SERVER = "172.24.0.1"


def serve_dhcp(server, subnet):
    """The pool for IPv4 is only for requests that name the circuit in option 82."""
    server.machine.start("dnsmasq", f"""dnsmasq --no-daemon --conf-file=/dev/null --port=0 --no-ping --log-dhcp \
        --dhcp-leasefile=$PWD/leases --dhcp-circuitid=set:lan,near-{subnet} \
        --dhcp-range=tag:lan,10.1.{subnet}.100,10.1.{subnet}.199,255.255.255.0 \
        --dhcp-range=fd01:{subnet}::100,fd01:{subnet}::1ff,64""")


def expect_lease(client, family, occasion):
    name = f"{occasion}-{family}"
    leases = client.machine.folder / f"{name}.leases"
    leases.touch()
    process = client.machine.start(
        name, f"dhclient -{family[-1]} -d --no-pid -cf /dev/null -sf /bin/true -lf {leases} {client.device}")
    pool = client.ours[family]  # the start of every address in it
    eventually(lambda: f"{'fixed-address' if family == 'ipv4' else 'iaaddr'} {pool}" in leases.read_text())
    process.kill()
    process.wait_until_released()


def expect_autoconfiguration(client, far_host):
    """A link that comes up has lost its IPv6 addresses and routes, and solicits a router."""
    client.run(f"ip link set {client.device} down; ip link set {client.device} up")
    eventually(lambda: "proto ra" in client.run("ip -6 route show default"))
    eventually(lambda: client.reaches(far_host.address["ipv6"]))


def run_bfd(host):
    (host.machine.folder / "config").write_text(f"""router id {host.address["ipv4"]}; log stderr all;
        protocol device {{}}
        protocol bfd {{ debug {{ events }}; interface "*" {{ interval 300 ms; multiplier 10; }};
                        neighbor {host.ours["ipv4"]}; }}""")
    router = Bird(host.machine)
    router.start()
    return router


def test_hosts_get_addresses_and_a_router_through_drains_and_a_crash(world):
    with closing(Backbone(world, Bird)) as backbone:
        near, far = (backbone.add_customer(name, advertise_connected=True) for name in ("near", "far"))
        clients = [Host(backbone, near, number) for number in (1, 2)]
        servers = [Host(backbone, near, 3), Host(backbone, far, 4)]
        for number, (client, server) in enumerate(zip(clients, servers), 1):
            client.circuit |= {"dhcp_relay": list(server.address.values()), "router_advertisements": {}}
            client.run(f"ip -4 address flush dev {client.device}")
            serve_dhcp(server, number)
        backbone.start()
        eventually(lambda: servers[0].reaches(servers[1].address["ipv4"]))
        trace = backbone.site.perch("trace near 0.0.0.0 255.255.255.255 --protocol udp --port 67 --circuit near-2")
        assert "relays DHCP to 10.1.4.2" in trace

        for occasion in upheavals(backbone.site, "near"):
            expect_autoconfiguration(clients[0], servers[1])
            for client in clients:
                for family in FAMILIES:
                    expect_lease(client, family, occasion)


def test_a_floating_route_takes_over_when_bfd_fails_and_at_no_other_time(world):
    with closing(Backbone(world, Bird)) as backbone:
        site, acme = backbone.site, backbone.add_customer("acme")
        primary, backup, client = (Host(backbone, acme, number) for number in (1, 2, 3))
        acme.config["static_routes"] = [
            {"prefix": OFFICE, "via": [primary.address["ipv4"]], "bfd": {"multiplier": 10}},
            {"prefix": OFFICE, "via": [backup.address["ipv4"]], "distance": 250}]
        for host, ttl in ((primary, 101), (backup, 201)):
            host.run(f"ip address add {OFFICE_SERVER}/32 dev lo; echo {ttl} > /proc/sys/net/ipv4/ip_default_ttl")
        router = run_bfd(primary)
        backbone.start()
        eventually(router.bfd_is_up)

        for _ in upheavals(site, "acme"):
            assert "ttl=100" in client.ping(OFFICE_SERVER)
        assert "to Down" not in router.processes[0].log.read_text()

        router.kill()  # its kernel still answers ARP and pings
        eventually(lambda: "ttl=200" in client.ping(OFFICE_SERVER))
        assert "BFD to its next hop is down" in site.perch("show routes acme")
        assert "static at distance 250" in site.perch(f"trace acme {client.address['ipv4']} {OFFICE_SERVER}")
        router.start()
        eventually(lambda: "ttl=100" in client.ping(OFFICE_SERVER))
