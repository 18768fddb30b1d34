"""A run across machines, each of them a network namespace on one bridge."""

import subprocess
import time
from contextlib import ExitStack

import pytest

from lab_program import BIN, Lab, broken

pytestmark = [pytest.mark.alone, pytest.mark.heavy]

SITE = """
fleet: {controllers: 1, io_nodes: 1, hosts: 3}
customers: [{group: c, count: 6, routes: 200, sessions: 4, start_on: [host-0, host-1]}]
load: {pps: 1000, churn_per_s: 20, config_changes_per_s: 2}
steps:
  - {at_s: 1, drain: [host-0]}
  - {at_s: 3, undrain: [host-0]}
  - {at_s: 4, partition: [[host-2], [others]], for_s: 2}
  - {at_s: 8, kill: [host-0], for_s: 1}
  - {at_s: 16, patch_all: {at_once: 1}}
run_s: 18
expect: {session_resets: 0, backbone_updates: 0}
expect_at_least: {moves: 3, config_acked: 30, cpu_s.host: 0.01}
"""
HOST_1 = 3
ADDRESSES = [f"10.0.0.{number}" for number in range(1, 9)]  # five nodes, two for the peers, and the operator


class Network:
    def __init__(self, stack, addresses):
        self.stack = stack
        self.addresses = addresses
        self.switch = self.hold(["unshare", "-Urn"])
        self.configure(self.switch, "link add switch type bridge", "link set switch up")
        self.machines = [self.add_machine(index, address) for index, address in enumerate(addresses)]

    def hold(self, command):
        """A process that does nothing but keep its namespaces, until its input closes."""
        holder = self.stack.enter_context(
            subprocess.Popen([*command, "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        holder.stdout.readline()
        return holder.pid

    @staticmethod
    def inside(pid):
        return ["nsenter", "-t", str(pid), "-U", "-n", "--preserve-credentials"]

    def configure(self, pid, *commands):
        subprocess.run([*self.inside(pid), "ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)

    def add_machine(self, index, address):
        pid = self.hold([*self.inside(self.switch), "unshare", "-n"])
        self.configure(self.switch, f"link add port{index} mtu 9000 type veth peer name eth0 mtu 9000 netns {pid}",
                       f"link set port{index} master switch up")
        self.configure(pid, "link set lo up", f"address add {address}/24 dev eth0", "link set eth0 up")
        return pid

    def boot(self, folder, scenario, index):
        return self.stack.enter_context(Lab(folder, "node", scenario, "--index", index, "--no-pin",
                                            "--addresses", ",".join(self.addresses), "--out", f"out/{index}",
                                            before=self.inside(self.machines[index])))


def judge(folder, scenario, *options):
    with Lab(folder, "report", scenario, "out", "--report", "report.json", *options) as lab:
        return lab.report()


def test_machines_play_their_parts_and_one_loses_power(tmp_path):
    (tmp_path / "site.yaml").write_text(SITE)
    with ExitStack() as stack:
        network = Network(stack, ADDRESSES)
        machines = [network.boot(tmp_path, "site.yaml", index) for index in range(len(ADDRESSES))]
        fleet_file = machines[-1].wait_for("PERCH_CONFIG=").strip().partition("=")[2]
        machines[-1].wait_for("Time 0 is")
        nodes = subprocess.check_output([*network.inside(network.machines[-1]), BIN / "perch", "--config", fleet_file, "nodes"], text=True)
        assert "host-2" in nodes and fleet_file.endswith(f"out/{len(ADDRESSES) - 1}/fleet.yaml")
        machines[-1].wait_for("step 3: over")
        time.sleep(2)
        cut_at = time.time()
        machines[HOST_1].process.kill()
        time.sleep(2)
        machines[HOST_1] = network.boot(tmp_path, "site.yaml", HOST_1)
        assert [machine.finish() for machine in machines] == [0] * len(ADDRESSES)

    assert "run" in broken(judge(tmp_path, "site.yaml"))
    (tmp_path / "faults.yaml").write_text(f"- {{at_s: {cut_at}, kill: [host-1], for_s: 2}}")
    report = judge(tmp_path, "site.yaml", "--faults", "faults.yaml")
    assert report["violations"] == []
    assert report["lab"]["shards"] == 2
    assert [step["outcome"] for step in report["steps"]] == ["done"] * 5


TWO_SITES = """
fleet: {sites: 2, controllers: 1, io_nodes: 1, hosts: 3}
customers: [{group: c, count: 4, routes: 200, sessions: 4, span_sites: 2, hold_s: 9}]
bgp: {hold_s: 3}
load: {pps: 1000, churn_per_s: 20}
steps:
  - {at_s: 0, undrain: [host-0]}
  - {at_s: 5, drain: [site-1/host-0]}
  - {at_s: 6, undrain: [site-1/host-0]}
run_s: 9
expect: {session_resets: 0, backbone_updates: 0, customer_updates: 0, packets_lost: 0}
expect_at_least: {mesh_expiries: 8, crossing_lost: 200, steps.1.sites.1.moves: 1, steps.2.crossing_sent: 200}
"""


@pytest.mark.parametrize("backbone", ["direct", "joined"])
def test_a_site_that_is_cut_off_unannounced_drains_by_itself(tmp_path, backbone):
    (tmp_path / "sites.yaml").write_text(TWO_SITES.replace("hosts: 3", f"hosts: 3, backbone: {backbone}"))
    addresses = [f"10.0.0.{number}" for number in range(1, 14)]
    near = [*addresses[0:5], addresses[10]]  # site 0's nodes and peers
    far = [5, 6, 7, 8, 9, 11]
    with ExitStack() as stack:
        network = Network(stack, addresses)

        def blackhole(verb):
            for index in far:
                network.configure(network.machines[index], *(f"route {verb} blackhole {address}" for address in near))

        machines = [network.boot(tmp_path, "sites.yaml", index) for index in range(len(addresses))]
        machines[-1].wait_for("step 0")
        blackhole("add")
        machines[-1].wait_for("step 2")
        blackhole("delete")
        assert [machine.finish() for machine in machines] == [0] * len(addresses)

    assert judge(tmp_path, "sites.yaml")["violations"] == []
    assert max(record.stat().st_size for record in tmp_path.glob("out/*/*.record")) <= 50_000


MANY_CUSTOMERS = """
fleet: {controllers: 1, io_nodes: 1, hosts: 6}
customers: [{group: c, count: 3000, routes: 2, sessions: 3}]
bgp: {hold_s: 90}
lab: {probe_ms: 1000}
steps: [{at_s: 0, patch_all: {at_once: 2}}]
expect_at_least: {moves: 3000}
"""


def test_the_operator_leaves_a_large_record_in_pieces_of_which_a_copy_may_be_lost(tmp_path):
    (tmp_path / "many.yaml").write_text(MANY_CUSTOMERS)
    addresses = [f"10.0.0.{number}" for number in range(1, 12)]
    with ExitStack() as stack:
        network = Network(stack, addresses)
        machines = [network.boot(tmp_path, "many.yaml", index) for index in range(len(addresses))]
        assert [machine.finish() for machine in machines] == [0] * len(addresses)

    for folder in tmp_path.glob("out/*"):
        assert sum(file.stat().st_size for file in folder.iterdir() if file.suffix in (".record", ".piece")) <= 50_000
    report = judge(tmp_path, "many.yaml")
    assert report["violations"] == []

    one_copy, the_other = tmp_path.glob("out/*/operator-*-0.piece")
    one_copy.unlink()
    assert judge(tmp_path, "many.yaml") == report
    the_other.unlink()
    with Lab(tmp_path, "report", "many.yaml", "out") as lab:
        assert lab.finish() == 2 and "no machine's folder has piece 1 of" in lab.output
