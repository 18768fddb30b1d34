# The order of the upgrade from 0.1.0

Topic: operating. Controllers are restarted first, and then all other nodes together. Sessions restart gracefully, and forwarding stops for 1 to 3 s.

**Problem.** Nodes of 0.1.0 and 0.2.0 cannot serve a customer together, so forwarding must stop once. The first steps that we wrote stopped it
for as long as the installation took.

**Trial.** Three controllers, three hosts and two I/O nodes in namespaces, with tokens and history. Three customers had two routers each, BIRD
or FRR, one customer with BFD at 3 x 300 ms. The reflector was BIRD or FRR, and hold times were the defaults. Each router sent 50 numbered
packets a second, and its table was read up to four times a second. Programs were swapped and signalled by a script, without the package or systemd.

| order | forwarding stops for | routes withdrawn without BFD |
| --- | --- | --- |
| stop all, install for 30 s, start all | 32 to 33 s | none |
| **controllers, then SIGTERM to all others together** | 1.1 to 2.5 s | none |
| the same with SIGINT | 1.0 to 2.3 s | none |
| controllers, then the others 0.5 s apart | 1.7 to 3.3 s | none |
| controllers, then one at a time, hosts first | 8 to 12 s | none |
| the same, I/O nodes first | 14 to 15 s | none |

Old nodes go on forwarding under new controllers, and a killed owner's shadow took over with no reset. But it got no new shadow, no customer was
placed, and a change with `tunnel_sources` and `remote_subnets` took effect only with the new nodes. That makes this the time to store those keys.

**BFD.** In every order, routers with BFD dropped Perch's routes when it timed out, and had them back with the session. Switching BFD off
beforehand is worse, as the reflector then loses that customer's routes too: for 1.5 s if it is [done at Perch](bugs/bfd-removal-resets.md),
and for 6 s if at the routers.

**Going back** took the same order, with the controllers on empty disks and a restore of the old backup. Forwarding stopped for 1.1 to 3.0 s.
