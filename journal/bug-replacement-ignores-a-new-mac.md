# While a replacement recovers, a station's gratuitous ARP is ignored, and its packets go to the old MAC for 72 s

Bug GT3, CT21. Open. Effect: routing.

**Found by** an independent test of the gates, GT3, and an independent test of the circuits, CT21.

**How it showed.** During a recovery a server's spare took over its address. Its packets went to the old MAC address for 72 s.

**Cause.** The gate forwards by the neighbours from before the crash. The replacement has no entry for them, and so drops their
announcements.

**Until it is fixed.** Disable neighbours that are switched off, so that recoveries end early.

**Test.** `tests/interop/test_replacement_ignores_a_new_mac.py`. No fix has been tried.
