# Behind the firewall of the installation guide, the controllers formed no cluster

Bug OS2. Fixed. Effect: config.

**Found by** an independent test of what Perch assumes of the kernel and etcd, OS2.

**How it showed.** With only the guide's ports open, three controllers had no leader after 60 s.

**Cause.** Connections to other controllers' members pass two proxies on 127.0.0.1, which took any free ports. The guide opens 7478 to 7480 there.

**Fix.** The proxies take those ports. They take others, with a warning, only if those are in use, and in a site on loopback addresses, where
a controller may need them itself. Changing the guide instead would have left installed firewalls wrong. Its table gained the RPKI caches and an etcd of one's own.

**Test.** `tests/interop/test_documented_firewall.py`.

**Cost.** None.
