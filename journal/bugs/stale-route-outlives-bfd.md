# A rebooted router's stale route beat its backup after BFD had failed

Bug F25. Fixed. Effect: routing.

**Found by** a review, with FRR as the customer's router.

**How it showed.** `bgpd` ended without a NOTIFICATION, and the machine went dark 2 s later. Packets went to it for the remaining 58 s of its restart time. With BIRD as the edge, the backup took over in 1 s.

**Cause.** A BFD failure was ignored unless the session was Established. That was meant for a router whose BFD ends with its BGP while its kernel goes on forwarding.

**Fix.** To flush at the failure would cut off such a router's single-homed prefixes for nothing. So the stale routes first become a last resort, which any other path beats.
The router is asked for by ARP or neighbour discovery at once, and if that has no answer in a second they are flushed. That lets a shorter prefix serve, or a PE that had been preferring our route to its own.
They regain their rank at the next OPEN, whose F bits say whether the router kept forwarding. A first version restored them when BFD came up, but a rebooted router's BFD can be up before it has any route.

**Test.** `tests/bgp/bfd_in_restart_test.cc`, and `test_the_backup_takes_over_when_bfd_fails_during_a_graceful_restart` in `tests/interop/test_next_hop_tracking.py`.

**Cost.** When BFD and BGP end together, dual-homed prefixes go to their backup and return, though the router forwarded throughout.
