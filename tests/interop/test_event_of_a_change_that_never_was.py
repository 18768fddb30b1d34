"""Clients hear only of what has been committed, also from a leader that has just been cut off."""

import json
import time

import yaml
from world import eventually

SITE = {
    "name": "ams", "asn": 64500, "core": {
        "vni": 100, "switches": ["198.18.0.200"], "subnet": "100.64.0.0/16", "sandbox_addresses": "100.64.128.0/17"}}


def revisions_told_and_stored(world, is_cut_off):
    machines = {f"controller-{n}": world.machine(f"controller-{n}") for n in range(3)}
    world.run("perch init site --site ams " + " ".join(f"--controller {name}={each.address}"
                                                       for name, each in machines.items()) +
              " --io io-0=198.18.0.201 --host host-0=198.18.0.202")
    for name, machine in machines.items():
        world.run(f"echo 'data_dir: /run/{name}' >>site/{name}/node.yaml")
        machine.start(name, f"perchd controller --config {world.folder}/site/{name}/node.yaml")
    perch = f"perch --config {world.folder}/site/admin.yaml"
    eventually(lambda: machines["controller-0"].run(f"{perch} apply -f -", stdin=json.dumps({"site": SITE})))
    leader = machines.pop(json.loads(machines["controller-0"].run(f"{perch} status --json", check=False))["leader"])
    other = next(iter(machines.values()))

    # These two clients are on the leader's side of the cut.
    follower = leader.start("follower", f"{perch} events --follow --json --api {leader.address}")
    token = yaml.safe_load((world.folder / "site/admin.yaml").read_text())["sites"][0]["token"]
    curl = f"curl -sS --cacert {world.folder}/site/{leader.name}/ca.pem -H 'Authorization: Bearer {token}' " \
        f"https://{leader.address}:7480/v1"
    eventually(lambda: "revision 1" in follower.log.read_text())
    ticket = json.loads(leader.run(f"{curl}/ticket"))["ticket"]
    cut = "".join(f"ip route add blackhole {each.address}/32\n" for each in machines.values() if is_cut_off)
    answer = leader.run(f"""{cut}{curl}/apply?ticket={ticket} -d '{{"customers": [{{"name": "acme"}}]}}'""")
    time.sleep(5)
    leader.run(cut.replace("add", "delete") + "true")
    eventually(lambda: json.loads(other.run(f"{perch} status --json", check=False))["controllers"]["ready"] == 3)

    if not is_cut_off:
        eventually(lambda: "revision 2" in follower.log.read_text())
    events = [json.loads(line) for line in follower.log.read_text().splitlines() if line.startswith("{")]
    told = {int(event["message"].split()[1].rstrip(":")) for event in events if event["kind"] == "config"}
    history = json.loads(eventually(lambda: other.run(f"{perch} history --json")))
    stored = {each["revision"] for each in history["revisions"]}
    print(f"seen: told of {told}; stored {stored}; the change got {answer.strip()}")
    return told, stored


def test_nobody_is_told_of_a_revision_that_was_never_stored(world):
    told, stored = revisions_told_and_stored(world, is_cut_off=True)
    assert told <= stored


def test_control_no_cut(world):
    told, stored = revisions_told_and_stored(world, is_cut_off=False)
    assert told == stored == {1, 2}
