#!/usr/bin/python3
"""Shows what a set of machines loses by itself, so that it can be told from what Perch loses.

usage, on each of them: bench/machine_noise.py SECONDS ADDRESS,ADDRESS,...

Each sends a datagram 20 times a second to every address that it is given, and prints the silences of over 150 ms in what it
gets. Among many machines, give each only its two neighbours: a silence that both of them note is its own.
"""

import select
import socket
import sys
import time

PORT = 7471
INTERVAL_S = 0.05
SILENCE_S = 0.15


def main(seconds, addresses):
    probe = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    probe.bind(("", PORT))
    heard_at = {}
    send_at = time.time()
    end = send_at + float(seconds)
    while (now := time.time()) < end:
        if now >= send_at:
            send_at = now + INTERVAL_S
            for address in addresses.split(","):
                probe.sendto(b".", (address, PORT))
        while select.select([probe], [], [], 0)[0]:
            sender = probe.recvfrom(1)[1][0]
            if (silence := now - heard_at.get(sender, now)) > SILENCE_S:
                print(f"{heard_at[sender]:.2f} {sender} was silent for {silence * 1000:.0f} ms", flush=True)
            heard_at[sender] = now
        time.sleep(INTERVAL_S / 2)


if __name__ == "__main__":
    main(*sys.argv[1:])
