"""A site of real processes, with Linux hosts behind kernel VXLAN devices. Run it inside namespaces of its own."""

import json
import os
import subprocess
import time
from pathlib import Path

BIN = Path(os.environ.get("PERCH_BIN", Path(__file__).parents[2] / "build/bin")).resolve()
SWITCH, CONTROLLER, GATE = "198.18.0.2", "198.18.0.10", "198.18.0.11"
HOSTS = {f"host-{n}": f"198.18.0.{20 + n}" for n in range(3)}
SITE = {"name": "linux", "asn": 64500,
        "core": {"vni": 1, "switches": [SWITCH], "subnet": "100.64.0.0/16", "sandbox_addresses": "100.64.128.0/17"}}


def run(script, inside=None, check=True):
    command = ["ip", "netns", "exec", inside] * bool(inside) + ["bash", "-ec", script]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert not check or result.returncode == 0, f"{script}\n{result.stdout}{result.stderr}"
    return result.stdout + result.stderr


def start(inside, *command, **options):
    return subprocess.Popen(["ip", "netns", "exec", inside, *command], text=True, **options)


def perch(arguments, check=True):
    return run(f"{BIN}/perch --api {CONTROLLER} {arguments}", check=check)


def show(what, customer):
    return json.loads(perch(f"show {what} {customer} --json"))


def wait_for(condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, perch("status", check=False)
        time.sleep(0.02)


def start_node(role, name, address, **more):
    config = {"name": name, "rack": name, "address": address, **more,
              "controllers": [{"name": "controller", "address": CONTROLLER}]}
    Path(f"{name}.yaml").write_text(json.dumps(config))
    run(f"ip address add {address}/24 dev site")
    with open(f"{name}.log", "w") as log:
        subprocess.Popen([BIN / "perchd", role, "--config", f"{name}.yaml"], stdout=log, stderr=log)


def start_site(customers):
    run(f"""mount -t tmpfs run /run; ip link set lo up; ip netns add switch
            ip link add site mtu 9500 type veth peer name site mtu 9500 netns switch; ip link set site up
            ip -n switch address add {SWITCH}/24 dev site; ip -n switch link set site up""")
    start_node("controller", "controller", CONTROLLER, data_dir=str(Path("data").resolve()))
    start_node("io", "io-0", GATE)
    for name, address in HOSTS.items():
        start_node("host", name, address, memory_mb=2048)
    wait_for(lambda: all(name in perch("nodes", check=False) for name in [*HOSTS, "io-0"]))
    Path("customers.json").write_text(json.dumps({"site": SITE, "customers": customers}))
    perch("apply -f customers.json --wait")


def circuit(vni, subnet, **more):
    return {"name": f"circuit-{vni}", "vni": vni, "switches": [SWITCH],
            "addresses": [f"10.0.{subnet}.1/24", f"2001:db8:{subnet}::1/64"], **more}


def add_linux_host(name, vni, subnet, mtu=1500):
    run(f"""ip netns add {name}
            ip -n switch link add {name} mtu {mtu} type vxlan id {vni} local {SWITCH} remote {GATE} dstport 4789
            ip -n switch link set {name} netns {name}""")
    run(f"""ethtool -K {name} tx off; ip link set lo up; ip link set {name} up
            ip address add 10.0.{subnet}.2/24 dev {name}; ip route add default via 10.0.{subnet}.1
            ip address add 2001:db8:{subnet}::2/64 dev {name} nodad; ip route add ::/0 via 2001:db8:{subnet}::1""", name)


def move(customer):
    owner = json.loads(perch(f"get customer {customer} --json"))["owner"]
    names = list(HOSTS)
    perch(f"move {customer} --to {names[(names.index(owner) + 1) % len(names)]}")
