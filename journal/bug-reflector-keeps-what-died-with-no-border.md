# Reflectors keep a route that died while a border had no host, for up to 75 s

Bug KN93. Open. Effect: routing.

**Found by** a reading of the project's own records, KN93.

**How it shows.** A border loses both hosts, a route is withdrawn meanwhile, and some other customer is slow to return. The reflector keeps the route until the border's End-of-RIB, within the 120 s.

**Cause.** A reflector knows one End-of-RIB for all VPNs, and a border that has restarted empty cannot name the routes that have died.

**What was tried.** Nothing was built. To load the sibling's table and end at once would withdraw the slow customer's live routes whenever the sibling has restarted too. A fix needs a record of withdrawals that outlives the border.

**Until it is fixed.** Nothing needs doing. Sandboxes and other sites do not wait for another VPN.

**Test.** `tests/border/restart_test.cc`: `AReflectorSoonLosesARouteThatDiedWhileTheBorderHadNoHost`.
