"""A switch that brings many circuits to the site in one VNI. Open vSwitch adds and removes their tags.

    router ── access port (inner_vlan) ── bridge ── 802.1ad tunnel port (vlan) ──┐
    router ── access port (vlan) ────────────────────────────────────────────────┴── bridge ── Linux's VXLAN
"""

from backbone import with_subnets


class Trunk:
    def __init__(self, backbone, vni):
        self.vni, self._world = vni, backbone.world
        self.machine = machine = backbone.world.machine(f"trunk{vni}")
        machine.attach(vni, [], backbone.site.io_addresses, mtu=1508)
        machine.run("ethtool -K uplink tx off")  # as on a wire
        self._folder = f"/run/{machine.name}"  # the path of a socket must be short
        machine.run(f"mkdir {self._folder}; ovsdb-tool create {self._folder}/db")
        self._start(f"ovsdb-server {self._folder}/db --remote=punix:db.sock")
        self._configure("--retry --no-wait init -- set Open_vSwitch . other_config:vlan-limit=2 "
                        "other_config:n-handler-threads=1 other_config:n-revalidator-threads=1")
        self._start("ovs-vswitchd")
        self._add_bridge("provider")
        self._configure(f"add-port provider vx{vni}")

    def _start(self, command):
        self.machine.start(command.split()[0], f"env OVS_RUNDIR={self._folder} {command}")

    def _configure(self, commands):
        self.machine.run(f"OVS_RUNDIR={self._folder} ovs-vsctl --timeout 120 {commands}")

    def _add_bridge(self, name):
        self._configure(f"--may-exist add-br {name} -- set bridge {name} datapath_type=netdev")

    def _add_service_vlan(self, vlan, protocol):
        """Returns the bridge whose frames get that outer tag."""
        bridge, ether_type = f"service{vlan}", {"dot1q": "802.1q", "dot1ad": "802.1ad"}[protocol]
        self._add_bridge(bridge)
        self._configure(f"""--may-exist add-port {bridge} up{vlan} \
            -- set interface up{vlan} type=patch options:peer=down{vlan} \
            -- --may-exist add-port provider down{vlan} vlan_mode=dot1q-tunnel tag={vlan} \
               other_config:qinq-ethtype={ether_type} \
            -- set interface down{vlan} type=patch options:peer=up{vlan}""")
        return bridge

    def take_over(self, link, circuit, **tags):
        """Moves a router from a VNI of its own to a port here. `tags` are the keys that its circuit gains."""
        router, bridge, vlan = link.router.machine, "provider", tags["vlan"]
        self.machine.run(f"""ip link add name {router.name} up type veth peer name wire netns {router.name}
            ethtool -K {router.name} tx off""")
        router.run("\n".join([f"ip link delete vx{link.vni}", "ethtool -K wire tx off", "ip link set wire up",
                              *(f"ip address add {address} dev wire" for address in with_subnets(link.theirs)),
                              *(f"ip route add default via {gateway}" for gateway in link.ours.values())]))
        if "inner_vlan" in tags:
            bridge, vlan = self._add_service_vlan(vlan, tags.get("vlan_protocol", "dot1q")), tags["inner_vlan"]
        self._configure(f"add-port {bridge} {router.name} tag={vlan}")
        circuit.update(vni=self.vni, switches=[self.machine.address], **tags)
