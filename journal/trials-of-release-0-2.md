# The trials of release 0.2.0

Topic: runs. What an operator does with 0.2.0, tried with real routers: installing, upgrading, patching, billing and clearing a session. Two runs failed on a starved machine, and a patch under real systemd did not finish.

The programs were c0158eb's, or up to an hour later. All ran on four cores of a machine whose load was 100 to 370, so no time here is a measurement.

## What passed

| trial | how | result |
| --- | --- | --- |
| a site that a1e777d wrote | `tests/daemon/test_old_site.py`, also with an archive made afresh by that commit's programs | disks, tokens, history and backup open whole |
| an upgrade and back, with a host killed half way each time | `scripts/upgrade 232c471`, which built that commit | 7,459 pings each answered once; no reset |
| the same with an FRR beside the BIRDs | its test alone | 5,538; no reset |
| the same between commits whose BGP differs | from a trial commit on 232c471, with three times the keepalives and a thirty-second of the prefixes in an UPDATE | 8,967; no reset |
| five racks in five waves, through the loss of another | `tests/interop/test_patching_by_rack.py` | no reset |
| billing through a whole patch | `tests/interop/test_billing.py` | 50,768,854 bytes billed for 50,766,240 delivered: 0.005% over |
| each circuit feature through drains and a crash | 44 cases of `test_rates.py`, `test_vlans.py`, `test_customers_without_bgp.py`, `test_internet_edge.py`, `test_evpn.py` and `test_night_shift.py` | all passed. EVPN's fault there is a paused gate; its crash is in `scripts/bench`. |
| MAC moves in a night | 13 nodes in five racks and ten customers, counted by `bridge monitor fdb` on an FRR leaf | one or two moves for each address, by rack and by node, where leaves allow four; no duplicate; none of 21,047 pings lost |
| a flapping router | the tutorial's BIRD, restarted three times; [the guide's](../docs/sessions.md) commands with an operator's token, and Chromium with the site's certificate trusted | Both gave the time, `peer` and the router's text. BIRD logged the text of each clear. |
| the package's own pages: install, patch, attach a router, join two sites | `tests/packaging`, with stand-ins for `ssh`, `apt-get` and `systemctl` | passed |
| `scripts/demo` | | 247,977 packets, none lost; no reset |

## What did not

**etcd 3.5.16,** from Debian 13: the 62 cases of `daemon_test` passed, and 152 of the 153 in `tests/daemon`. One of `test_large_state.py` found no leader while it grew its site. It is meant
to have four cores to itself, and shared them with several other sites. Run once more, alone, it passed. Its logs were not kept, so we do not know whether
[the slow handshake](bugs/slow-handshake-leaves-no-leader.md) was the cause.

**A whole patch between a BIRD and an FRR,** behind borders, with 200 pings a second. Ten of eleven runs lost no ping and no session. In the other, all three I/O nodes stood still together
for 2.1 s, with no CPU used, and one ping of each family was lost at about that moment. No gate was moving. An I/O node [drops what has waited that long](../docs/overload.md), which fits, but we did not read
its counters. A test that a stall of the machine can fail does not belong in `scripts/test`, so the FRR went into `scripts/upgrade`, which patches every role twice.

**The package under real systemd,** in an emulated Debian 12 with Linux 6.1. `apt-get` installed it, and its scripts made the user, the folder and the sysctls. Six nodes ran under copies of its units, which differed
only in their folder and network namespace. No restriction of the unit got in the way, and the I/O nodes loaded their tc programs as the user `perch`.

| run | |
| --- | --- |
| an emulated processor with all features | The controller never led for more than a few seconds. |
| one without AVX, and `linger_us: 10000` | The site was healthy, and a BIRD was attached and moved by the installed page. `perch patch` restarted one host by `systemctl` and drained a second. Then the site had no leader for 105 s, and our limit of 150 s ended it. The session stayed up. Steps of the nodes' loops took up to 3.9 s, and 11% of the pings to the sandbox went unanswered. |

That found [the slow handshake](bugs/slow-handshake-leaves-no-leader.md). The run was not repeated after the fix.

## Duplicates that stay

A search for repeated lines in the new code of `src/` gave 48 pairs. Of the first 25, most are lists of constants or fields with one shape. `fib::NextHop` does repeat `routing::NextHop`. One crosses the fabric and the other is a
sandbox's saved state, so joining them would tie two formats together.
