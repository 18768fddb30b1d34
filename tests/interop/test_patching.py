"""`perch patch` and SIGTERM, on real processes, while BIRDs with a hold time of 3 s look on."""

import json
import os
import signal
import threading
from contextlib import closing

import pytest
from backbone import Backbone
from routers import Bird
from world import eventually

IDLE_CUSTOMERS = 18


class Machines:
    """Stands for systemd: restarts a node whose name is written to a pipe, and notes what it held at that moment."""

    COMMAND = "echo {node} >restart"

    def __init__(self, site):
        self.restarted = []
        self.stays_down = set()
        self._site = site
        os.mkfifo(site.world.folder / "restart")
        self._pipe = os.open(site.world.folder / "restart", os.O_RDWR)
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def _run(self):
        with open(self._pipe, closefd=False) as pipe:
            while name := pipe.readline().strip():
                self.restarted.append((name, {node["name"]: node for node in self._site.json("nodes")["nodes"]}))
                stop(self._site, name)
                if name not in self.stays_down:
                    self._site.start(name)

    def names(self):
        return [name for name, _ in self.restarted]

    def close(self):
        os.write(self._pipe, b"\n")
        self._thread.join()
        os.close(self._pipe)


def stop(site, name):
    process = site.processes.pop(name)
    os.kill(process.pid(), signal.SIGTERM)
    assert process.wait() == 0


def all_well(site):
    return all(customer["protected_as_site_allows"] for customer in site.json("get customers")["customers"])


def log_of(site, name):
    return (site.world.folder / f"{name}.log").read_text()


@pytest.fixture
def backbone(world):
    with closing(Backbone(world, Bird, hold_s=3, hosts=5, controllers=3)) as backbone:
        backbone.add_customer("near").add_router(65001)
        backbone.add_customer("far").add_router(65002)
        for number in range(IDLE_CUSTOMERS):
            backbone.add_customer(f"idle-{number}")
        backbone.start()
        eventually(lambda: all_well(backbone.site))
        yield backbone


@pytest.fixture
def machines(backbone):
    with closing(Machines(backbone.site)) as machines:
        yield machines


def patch(site, options="", command=Machines.COMMAND):
    """Returns the exit status and all that was printed."""
    *lines, status = site.perch(f"patch --run '{command}' {options} 2>&1 && echo 0 || echo $?").splitlines()
    return int(status), "\n".join(lines)


def test_every_node_is_restarted_once_when_it_is_safe_and_no_peer_notices(backbone, machines):
    site = backbone.site
    leader = site.json("status")["leader"]
    status, output = patch(site, "--at-once 2")
    assert status == 0 and " left" in output, output

    assert sorted(machines.names()) == sorted(site.addresses) and machines.names()[-1] == leader
    for name, nodes in machines.restarted:
        if name.startswith("controller"):
            assert all(nodes[other]["voting"] for other in site.names("controller"))
        else:
            assert nodes[name]["holds"] == 0
    assert max(sum("drain" in node for node in nodes.values()) for _, nodes in machines.restarted) == 2

    hosts = [node for node in site.json("nodes")["nodes"] if node["role"] == "host"]
    assert [host["owners"] for host in hosts] == [4] * 5 and min(host["shadows"] for host in hosts) >= 3
    assert site.json("status")["verdict"] == "healthy" and not (site.world.folder / "perch-patch.log").exists()
    backbone.assert_no_reset()


def test_it_stops_at_a_failed_command_or_a_node_that_stays_away_and_can_be_resumed(backbone, machines):
    site = backbone.site
    status, output = patch(site, "--only host", f"test {{node}} != host-1 && {Machines.COMMAND}")
    assert status == 1 and "the command for host-1 exited with 1" in output, output
    assert patch(site, "--only host")[0] == 2

    machines.stays_down = {"host-2"}
    status, output = patch(site, "--only host --resume --timeout 15")
    assert status == 1 and "host-2 to return" in output.splitlines()[-2], output
    assert machines.names() == ["host-0", "host-1", "host-2"]

    site.start("host-2")
    assert patch(site, "--only host --resume")[0] == 0
    assert machines.names() == site.names("host")
    backbone.assert_no_reset()


def signal_patch(name):
    """As a part of its command."""
    return f'p=$$; until grep -qx perch /proc/$p/comm; do p=$(ps -o ppid= -p $p | tr -d " "); done; kill -{name} $p'


def test_sigterm_has_a_patch_see_its_wave_back_into_service(backbone, machines):
    site = backbone.site
    status, output = patch(site, "--only host", f"{signal_patch('TERM')}; {Machines.COMMAND}")
    assert status == 3 and "told to stop" in output and "patched: 1 (host-0)" in output, output
    assert not [node for node in site.json("nodes")["nodes"] if "drain" in node]

    assert patch(site, "--only host --resume")[0] == 0
    assert machines.names() == site.names("host") and site.json("status")["verdict"] == "healthy"
    backbone.assert_no_reset()


def test_a_patch_that_is_killed_leaves_a_report_and_no_node_drained_in_silence(backbone, machines):
    site = backbone.site
    assert patch(site, "--only host", f"{signal_patch('KILL')}; {Machines.COMMAND}")[0] != 0
    problems = eventually(lambda: [each for each in json.loads(site.perch("status --json", check=False))["problems"]
                                   if each["kind"] == "left_drained"] or False)
    assert problems[0]["nodes"] == ["host-0"]
    for source in ("", "--log perch-patch.log"):
        (report,) = site.json(f"patch-report {source}")["patches"]
        assert (report["outcome"], report["out_of_service"], report["left"]) == ("killed", ["host-0"], site.names("host"))

    assert patch(site, "--only host --resume")[0] == 0
    assert site.json("status")["verdict"] == "healthy"
    assert [each["outcome"] for each in site.json("patch-report --all")["patches"]] == ["finished", "killed"]
    backbone.assert_no_reset()


def test_it_stops_when_a_session_is_reset(backbone, machines):
    site = backbone.site
    status, output = patch(site, command=f"ip link set near0 nomaster; sleep 6; {Machines.COMMAND}")
    assert status == 1 and "a session of customer near was reset" in output, output
    assert eventually(lambda: machines.names() == ["host-0"])


def test_a_router_that_resets_its_own_session_does_not_stop_it(backbone, machines):
    reset = "test {node} != host-0 || birdc -s /run/near0.ctl restart all"
    status, output = patch(backbone.site, "--only host", f"{reset}; {Machines.COMMAND}")
    assert status == 0 and "sessions reset by their own routers: 1 (near)" in output, output
    assert "other session resets: none" in output


@pytest.mark.parametrize("lost, skipped, complaint", [
    ("host-2", "host-2", "is not protected"),
    ("io-0 io-1", "io-0,io-1", "is not being served"),
    ("host-2", "io-0", "host-2 is down"),
])
def test_it_stops_when_other_nodes_fail(backbone, machines, lost, skipped, complaint):
    site = backbone.site
    site.perch("drain host-3 host-4")
    machines.stays_down = set(lost.split())
    command = f"for each in {lost}; do echo $each >restart; done; {Machines.COMMAND}; sleep 12"
    status, output = patch(site, f"--skip {skipped}", command)
    assert status == 1 and complaint in output and "Stopped with 0 of" in output, output


def test_it_takes_no_controller_while_another_is_missing_and_no_host_that_is_needed(backbone, machines):
    site = backbone.site
    stop(site, "controller-2")
    status, output = patch(site, "--only controller --skip controller-2 --timeout 3")
    assert status == 1 and "to vote" in output, output
    (site.world.folder / "perch-patch.log").unlink()

    site.perch("drain host-2 host-3 host-4")
    status, output = patch(site, "--only host --skip controller-2")
    assert status == 1 and "host-0 cannot be drained" in output and "Nothing was touched" in output, output
    assert machines.names() == []


def test_sigterm_drains_a_node_and_leaves_no_mark(backbone):
    site = backbone.site
    for part in "owner", "gate":
        name = site.customer("near")[part]
        stop(site, name)
        assert "event=left cause=drained" in log_of(site, name)
        assert site.json(f"get customers --node {name}")["customers"] == [] and all_well(site)
        site.start(name)
        eventually(lambda: site.json("status")["verdict"] == "healthy")
        site.perch(f"move near --to {name}")
    assert not [event for event in site.json("events")["events"] if event["kind"] in ("promoted", "repaired")]

    leader = site.json("status")["leader"]
    stop(site, leader)
    assert "perchd is stopping" in log_of(site, leader)
    backbone.assert_no_reset()


def test_a_node_that_cannot_be_drained_stops_anyway_and_a_second_signal_does_not_wait(backbone):
    site = backbone.site
    stop(site, "io-0")
    stop(site, "io-1")
    assert "event=left cause=drain_blocked" in log_of(site, "io-1")

    site.kill(*site.names("controller"))
    stop(site, "host-0")
    assert "event=left cause=no_leader" in log_of(site, "host-0")

    impatient = site.processes.pop("host-1")
    pid = impatient.pid()
    os.kill(pid, signal.SIGTERM)
    eventually(lambda: "event=leaving" in log_of(site, "host-1"))
    os.kill(pid, signal.SIGTERM)
    assert impatient.wait() != 0 and "event=left" not in log_of(site, "host-1")
