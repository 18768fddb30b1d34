# One dead link of four or more resets a protected customer's sessions, though the standby's path is clean

Bug PB3. Fixed. Effect: routing.

**Found by** an independent test of other routers' faults, PB3.

**How it showed.** One of four or more hashed links died. The session on it was reset 12 times in 12, and the gate moved after 11
s or never.

**Cause.** By reading: probes draw one of 16 source ports, but loss is judged for the whole path. A dead port looks like light
loss.

**Fix.** Probes go round all 17 source ports, and a port that loses four in a row toward a switch gives its flows to another, in the kernel too. That takes about 25 probes, which a session may not have.
So BGP segments change their port every 200 ms, and BFD packets each time. From the first lost probe BFD is also sent twice, or one dead link of two would endanger every session.

**Tried.** On paper, repeating a lost probe from the same port until the path counts as down. If the dead link is at the switch's end, every node would lose that switch.

The way back is the switch's choice. A dead link there is still found only if a probe's reply happens to take it.

**Test.** `tests/node/dead_port_test.cc`; `tests/interop/test_one_dead_link_of_many.py`.

**Cost.** A session's segments can be reordered as their port changes. Routers get twice the BFD packets while their path is in doubt.
