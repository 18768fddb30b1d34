"""Plays any number of VXLAN switches, one at each local address. Behind each, the hosts that end in .2 answer ARP."""
import socket

VXLAN_PORT = 4789
IP_PKTINFO = 8
ARP_REQUEST = bytes.fromhex("0806 0001 0800 0604 0001")


def main() -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as switches:
        switches.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
        switches.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
        switches.bind(("", VXLAN_PORT))
        while True:
            datagram, [(_, _, arrival)], _, (node, _) = switches.recvmsg(64, 64)
            sender, target = datagram[30:40], datagram[46:50]
            if datagram[20:30] != ARP_REQUEST or target[3:] != b"\2":
                continue
            mac = b"\2\0" + target
            reply = datagram[:8] + sender[:6] + mac + ARP_REQUEST[:-1] + b"\2" + mac + target + sender
            source = bytes(4) + arrival[8:12] + bytes(4)
            if sender[:6] == datagram[14:20]:  # any other reply would have to be flooded
                switches.sendmsg([reply], [(socket.IPPROTO_IP, IP_PKTINFO, source)], 0, (node, VXLAN_PORT))


if __name__ == "__main__":
    main()
