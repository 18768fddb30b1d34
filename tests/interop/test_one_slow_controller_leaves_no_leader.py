"""The link of one controller of three gets a long queue. The other two, and the link between them, are well."""

import json
import select
import socket
import threading
import time
from collections import deque
from contextlib import closing

import pytest
from faulty_disks import SITE, attempt
from world import eventually

pytestmark = pytest.mark.long

NAMES = [f"controller-{number}" for number in range(3)]
PERCH = "perch --config site/admin.yaml"


class Queue:
    """Holds each frame to or from a machine for `delay_s`, and loses none. Not every kernel has netem."""

    def __init__(self, world, machine):
        world.run(f"""ip link add wire mtu 9500 up type veth peer wire-end mtu 9500
            ip link set wire-end master underlay up; ip link set {machine.name} nomaster""")
        self.delay_s, self._is_open, self._ends = 0, True, []
        for device in (machine.name, "wire"):
            self._ends.append(world.socket(socket.AF_PACKET, socket.SOCK_RAW))
            self._ends[-1].bind((device, 3))  # every protocol
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def _run(self):
        held = deque()
        while self._is_open:
            for end in select.select(self._ends, [], [], 0.005)[0]:
                frame, (_, _, kind, *_) = end.recvfrom(65535)
                if kind != socket.PACKET_OUTGOING:
                    held.append((time.monotonic() + self.delay_s, self._ends[end is self._ends[0]], frame))
            while held and held[0][0] <= time.monotonic():
                _, end, frame = held.popleft()
                end.send(frame)

    def close(self):
        """That cuts the machine off."""
        self._is_open = False
        self._thread.join()
        for end in self._ends:
            end.close()


def rafts_leaders(world, machines):
    def leads(name):
        keys = world.folder / "site" / name
        shown = machines[name].run(
            f"etcdctl --endpoints=https://{machines[name].address}:7479 --cacert={keys}/ca.pem --cert={keys}/node.pem "
            f"--key={keys}/node.pem endpoint status -w json", check=False)
        return bool(shown) and (status := json.loads(shown)[0]["Status"]).get("leader") == status["header"]["member_id"]

    return [name for name in NAMES if leads(name)]


def failed_changes(world, at_rafts_leader):
    """Those that are refused or take over 15 s, in a minute from 10 s after the delay has reached 300 ms each way."""
    world.new_local_address()
    machines = {name: world.machine(name) for name in NAMES}
    world.run("ethtool -K underlay tx off")
    world.run("perch init site --site test "
              + " ".join(f"--controller {name}={machines[name].address}" for name in NAMES))
    for name in NAMES:
        world.run(f"echo 'data_dir: /run/{name}' >>site/{name}/node.yaml")
        machines[name].run("ethtool -K uplink tx off")
        machines[name].start(name, f"perchd controller --config {world.folder}/site/{name}/node.yaml")
    eventually(lambda: sum(node.get("voting", False)
                           for node in json.loads(world.run(f"{PERCH} nodes --json"))["nodes"]) == 3)
    world.run(f"{PERCH} apply -f -", stdin=json.dumps({"site": SITE}))

    leader = eventually(lambda: rafts_leaders(world, machines) or False)[0]
    slow = leader if at_rafts_leader else next(name for name in NAMES if name != leader)
    outcomes = []

    def change():
        began = time.monotonic()
        document = json.dumps({"customers": [{"name": f"shop-{len(outcomes)}"}]})
        outcomes.append((attempt(world, f"{PERCH} apply -f -", document)[0], round(time.monotonic() - began, 1)))
        return outcomes[-1][0] == 0

    with closing(Queue(world, machines[slow])) as queue:
        for step in range(7):
            queue.delay_s = 0.05 * step
            time.sleep(0.5)
        time.sleep(10)
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            change()
            time.sleep(1)
        failed = [(status, took_s) for status, took_s in outcomes if status != 0 or took_s > 15]
        leaders = rafts_leaders(world, machines)
        print("exit statuses and seconds:", outcomes, "slow:", slow, "leads Raft:", leaders)
    if leaders != [leader]:
        pytest.skip("etcd has held an election by chance, which ends the fault")
    eventually(change)  # the two do well without it
    return failed


@pytest.mark.known_bug("QU1", r"at_rafts_leader=True\) == \[\]")
def test_the_two_sound_controllers_take_changes(world):
    assert failed_changes(world, at_rafts_leader=True) == []


def test_control_the_same_delay_at_another_controller(world):
    assert failed_changes(world, at_rafts_leader=False) == []
