"""Frames made and read by hand."""

import socket
import struct
import time
from contextlib import suppress
from ipaddress import ip_address


def checksum(data):
    total = sum(struct.unpack(f"!{(len(data) + 1) // 2}H", data + b"\0" * (len(data) % 2)))
    while total >> 16:
        total = (total & 0xffff) + (total >> 16)
    return total ^ 0xffff


def udp4(source, destination, ports, payload, tos=0):
    header = struct.pack("!BBHHHBBH4s4s", 0x45, tos, 28 + len(payload), 1, 0, 64, 17, 0,
                         ip_address(source).packed, ip_address(destination).packed)
    return header[:10] + checksum(header).to_bytes(2) + header[12:] + struct.pack("!4H", *ports, 8 + len(payload),
                                                                                  0) + payload


def tap(machine, device):
    port = machine.socket(socket.AF_PACKET, socket.SOCK_RAW)
    port.bind((device, 3))  # ETH_P_ALL
    return port


def collect(port, seconds):
    found, until = [], time.monotonic() + seconds
    with suppress(TimeoutError):
        while (left := until - time.monotonic()) > 0:
            port.settimeout(left)
            found.append(port.recv(65536))
    return found


def advertisements(frames):
    """Each router advertisement, with the lifetimes that it gives."""
    found = []
    for frame in frames:
        if frame[12:14] != b"\x86\xdd" or frame[20] != 58 or frame[54] != 134:
            continue
        each = {
            "source": str(ip_address(frame[22:38])), "router": int.from_bytes(frame[60:62]), "prefixes": {}, "dns": {}}
        at = 70
        while at < len(frame):
            option = frame[at:(at := at + 8 * frame[at + 1])]
            if option[0] == 3:
                each["prefixes"][f"{ip_address(option[16:32])}/{option[2]}"] = struct.unpack("!II", option[4:12])
            if option[0] == 25:
                each["dns"] |= {
                    str(ip_address(option[i:i + 16])): int.from_bytes(option[4:8]) for i in range(8, len(option), 16)}
        found.append(each)
    return found
