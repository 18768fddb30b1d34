# A third ASBR, of other VPNs, keeps packets on an ASBR that has lost both its sessions

Bug QD13. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** Packets stay on the lost ASBR for 116 s, until its stale routes go. Without the third they move within 2 s.

**Trigger.** A VPN has two ASBRs, and the site one more. The backup has lost its session to one border. The first then loses both, and still answers ARP.

**Cause,** as read. `Speaker::lost_asbrs()` in `bgp/speaker.cc` marks every ASBR that more borders have lost than the best of the whole site. Both of this VPN's are marked, so `other_path()` finds no better.

**Until it is fixed.** Mend a session between an ASBR and a border as soon as the status has `border_peer_down`.

**Test.** `tests/interop/test_packets_stay_on_a_lost_asbr.py`.
