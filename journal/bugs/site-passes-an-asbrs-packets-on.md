# A site passes packets between an ASBR and customers that are not `external`

Bug SG1. Fixed. Effect: isolation.

**Found by** an independent test of option B, with scripted ASBRs and frames made by hand. XDP, tc, user space and `forwarding: host` agreed.

**How it showed.** A VPN has two customers, of which one is `external`. A frame under that one's label, addressed to the other's prefix, is tunnelled on and reaches the other's office. So do ICMP errors about such frames.
A frame for a prefix behind the ASBR goes back to it.

**Cause.** The rule for packets that go from one PE to another within a VPN takes an ASBR for any PE. Only routes were kept from crossing a site.

**Fix.** A packet from the backbone goes on neither from an ASBR nor to one.

**Test.** `test_a_site_passes_no_packet_between_an_asbr_and_another_pe` in `tests/interop/test_asbr_isolation.py`.
