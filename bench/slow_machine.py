#!/usr/bin/python3
"""Makes a one-core machine slower, and stalls it once, as the worst VMs did by themselves. Needs root.

usage: slow_machine.py SECONDS [STALL_AT_S]
"""
import math
import os
import sys
import time

BUSY_S, IDLE_S, STALL_S = 0.003, 0.007, 0.6


def spin(seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        pass


def main(seconds, stall_at_s=math.inf):
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    start = time.monotonic()
    while (elapsed := time.monotonic() - start) < seconds:
        if elapsed > stall_at_s:
            stall_at_s = math.inf
            spin(STALL_S)
        else:
            spin(BUSY_S)
        time.sleep(IDLE_S)


main(*map(float, sys.argv[1:]))
