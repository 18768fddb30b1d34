"""A switch that brings many circuits to the site in one VNI: a Linux bridge between access ports and a VXLAN device.

Not every kernel has VLAN devices, so a tc program on each port has the kernel add and remove the tags. As with a
card's VLAN offload, the outer tag then travels beside the frame until VXLAN takes it.
"""

from backbone import with_subnets

ETHER_TYPES = {"dot1q": 0x8100, "dot1ad": 0x88A8}
ACCESS_PORT = """
#include <linux/bpf.h>
#include <linux/pkt_cls.h>

static long (*push)(struct __sk_buff*, __u16, __u16) = (void*)BPF_FUNC_skb_vlan_push;
static long (*pop)(struct __sk_buff*) = (void*)BPF_FUNC_skb_vlan_pop;

static __attribute__((always_inline)) int take_tag(struct __sk_buff* frame, __u16 type, __u16 vlan) {
  return frame->vlan_present && frame->vlan_proto == __builtin_bswap16(type) && (frame->vlan_tci & 0xfff) == vlan &&
         pop(frame) == 0;
}

__attribute__((section("ingress"))) int from_router(struct __sk_buff* frame) {
  if (INNER_VLAN != 0) push(frame, __builtin_bswap16(0x8100), INNER_VLAN);
  push(frame, __builtin_bswap16(ETHER_TYPE), VLAN);
  return TC_ACT_OK;
}

__attribute__((section("egress"))) int to_router(struct __sk_buff* frame) {
  if (!take_tag(frame, ETHER_TYPE, VLAN)) return TC_ACT_SHOT;
  return INNER_VLAN == 0 || take_tag(frame, 0x8100, INNER_VLAN) ? TC_ACT_OK : TC_ACT_SHOT;
}
"""


class Trunk:
    def __init__(self, backbone, vni):
        self.vni = vni
        self.machine = backbone.world.machine(f"trunk{vni}")
        self.machine.attach(vni, [], backbone.site.io_addresses, mtu=1508)
        self.machine.run(f"""ethtool -K uplink tx off
            ip link add switch up type bridge mcast_snooping 0
            ip link set vx{vni} master switch""")

    def take_over(self, link, circuit, **tags):
        """Moves a router from a VNI of its own to a port here. `tags` are the keys that its circuit gains."""
        router = link.router.machine
        port = router.name
        defines = (f"-DVLAN={tags['vlan']} -DINNER_VLAN={tags.get('inner_vlan', 0)} "
                   f"-DETHER_TYPE={ETHER_TYPES[tags.get('vlan_protocol', 'dot1q')]}")
        self.machine.run(f"""clang -target bpf -O2 -I/usr/include/$(uname -m)-linux-gnu {defines} -xc -c - -o {port}.o
            ip link add name {port} mtu 1508 type veth peer name wire mtu 1500 netns {router.name}
            tc qdisc add dev {port} clsact
            for way in ingress egress; do tc filter add dev {port} $way bpf direct-action obj {port}.o sec $way; done
            ip link set {port} master switch up""", stdin=ACCESS_PORT)
        router.run("\n".join([f"ip link delete vx{link.vni}", "ethtool -K wire tx off", "ip link set wire up",
                              *(f"ip address add {address} dev wire" for address in with_subnets(link.theirs)),
                              *(f"ip route add default via {gateway}" for gateway in link.ours.values())]))
        circuit.update(vni=self.vni, switches=[self.machine.address], **tags)
