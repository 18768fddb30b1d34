"""The routers of tagged circuits, which share one TAP device. Not every kernel has VLAN devices, so a thread here
adds and removes the tags of their ARP and BGP. The load never comes this way."""

import fcntl
import select
import socket
import struct
import threading
from contextlib import ExitStack

from . import site
from .wire import Wire, vxlan

TUNSETIFF, IFF_TAP_WITHOUT_HEADER = 0x400454CA, 0x1002
ETH_P_ALL = 3
ARP, IPV4, DOT1Q = b"\x08\x06", b"\x08\x00", b"\x81\x00"
SOURCE_ADDRESS_AT = {ARP: 28, IPV4: 26}


def add_routers(stack: ExitStack, wire: Wire) -> None:
    switch = wire.switch
    switch.ip(vxlan("trunk", site.ROUTER_MAC, site.TRUNK_VNI, site.SWITCH, site.GATE, switch),
              "link set trunk mtu 1508 up")
    with switch.entered():
        tap = stack.enter_context(open("/dev/net/tun", "r+b", buffering=0))
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", b"routers", IFF_TAP_WITHOUT_HEADER))
        trunk = stack.enter_context(socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
        trunk.bind(("trunk", ETH_P_ALL))
    switch.ip(f"link set routers address {site.ROUTER_MAC} up",
              *(f"addr add {site.router_address(number, 1)}/30 dev routers" for number in site.LOADED))
    tags = {socket.inet_aton(site.router_address(number, 1)):
            b"".join(DOT1Q + struct.pack("!H", vlan) for vlan in site.vlans_of(number, 1)) for number in site.LOADED}
    stop = threading.Event()

    def relay() -> None:
        while not stop.is_set():
            ready = select.select([tap.fileno(), trunk.fileno()], [], [], 0.2)[0]
            if trunk.fileno() in ready:
                frame = trunk.recv(2000)  # the kernel has taken off the outer tag
                tap.write(frame[:12] + frame[16:])
            if tap.fileno() in ready:
                frame = tap.read(2000)
                at = SOURCE_ADDRESS_AT.get(frame[12:14], 0)
                trunk.send(frame[:12] + tags.get(frame[at:at + 4], b"") + frame[12:])

    thread = threading.Thread(target=relay)
    thread.start()
    stack.callback(thread.join)
    stack.callback(stop.set)
