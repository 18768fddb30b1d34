# A site was `healthy` while another PE refused every packet

Bug UX1. Fixed. Effect: status.

**Found by** a trial against a PE that speaks only plain MPLS.

**How it showed.** Routes were exchanged, 122 of 122 pings were lost, and the PE's "port unreachable" was counted as `unsupported`.

**Cause.** A sandbox read ICMP errors only for its own pings.

**Fix.** The data plane notes an "unreachable" that quotes one of its tunnels to a PE of its table, and the status has `tunnel_refused`. Routes are left alone, since anybody on the core can send such an error.
A PE that drops in silence sends nothing by which any design could tell it from one that delivers.

**Test.** `tests/forwarding/tunnel_refusals_test.cc` and `tests/interop/test_faults_in_the_status.py`.
