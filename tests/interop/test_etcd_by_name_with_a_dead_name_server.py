"""A controller reaches the operator's etcd by name although the first of two name servers is down."""

import socket
import threading

from spread_site import MachineSite, comes_to_pass

LIMITS = "--max-txn-ops=16384 --max-request-bytes=34603008 --auto-compaction-retention=1m"


def serve_names(machine, address):
    """Every name has that one IPv4 address."""
    udp = machine.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.bind((machine.address, 53))

    def answer():
        while True:
            query, asker = udp.recvfrom(512)
            question = query[12:query.index(0, 12) + 5]
            records = [b"\xc0\x0c\0\1\0\1\0\0\1\0\0\4" + socket.inet_aton(address)] * (question[-4:-2] == b"\0\1")
            udp.sendto(query[:2] + b"\x81\x80\0\1" + len(records).to_bytes(2) + bytes(4) + question + b"".join(records),
                       asker)

    threading.Thread(target=answer, daemon=True).start()


def play(world, failing):
    etcd, name_servers = world.machine("etcd"), [world.machine(f"dns-{number}") for number in range(2)]
    etcd.start("etcd", f"etcd --data-dir=/run/etcd --listen-client-urls=http://{etcd.address}:2379 "
                       f"--advertise-client-urls=http://{etcd.address}:2379 {LIMITS}")
    for machine in name_servers:
        serve_names(machine, etcd.address)
    (world.folder / "resolv.conf").write_text("".join(f"nameserver {machine.address}\n" for machine in name_servers))
    world.run("mount --bind resolv.conf /etc/resolv.conf")  # in this test's own mount namespace

    def use_that_etcd(site):
        world.run("cat >>site/controller-0/node.yaml",
                  stdin="insecure: true\netcd: {endpoints: [etcd-0.example.net:2379], prefix: /perch/test/}\n")

    site = MachineSite(world, hosts=0, io_nodes=0, prepare=use_that_etcd, wait=False)

    def status():
        return world.run(f"perch --api http://{site.addresses['controller-0']} status 2>&1", check=False)

    assert comes_to_pass(lambda: "leader controller-0" in status(), 60)
    with name_servers[failing].cut_off():
        assert etcd.address in site.machines["controller-0"].run("getent ahostsv4 etcd-0.example.net")
        site.kill("controller-0")
        site.start("controller-0")
        assert comes_to_pass(lambda: "leader controller-0" in status(), 60), status()


def test_a_restarted_controller_leads_while_the_first_name_server_is_down(world):
    play(world, failing=0)


def test_control_the_second_name_server_is_down(world):
    play(world, failing=1)
