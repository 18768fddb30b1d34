# Reflectors keep a route that died while a border had no host, for up to 75 s

Bug KN93. Open. Effect: routing.

**Found by** a reading of the project's own records, KN93.

**How it shows.** A border loses both hosts, a route is withdrawn meanwhile, and some other customer is slow to return. The reflector keeps the route until the border's End-of-RIB.

**Cause.** A reflector knows one End-of-RIB for all VPNs, and a border that has restarted empty cannot name the routes that have died.

**What bounds the harm.**

1. It is the stale route that the brief allows after a crash, and the crash here is that of both the border's hosts. The route died after that fault, and End-of-RIB is forced 80 s after it.
   If the replacement is lost too, the route is gone by 115 s. `spec/restart.pml` checks both, for any number of losses.
2. It takes no packet to another customer. Its next hop and label are those of its own sandbox, which looks each packet up in the table that it has now. If that customer is deleted meanwhile,
   its route targets go to no other tenant for 120 s.
3. Nobody is told otherwise. The OPEN has the R bit, so the reflector knows that the route is stale, and the status says that the border is recovering.

It does have a cost. A PE that prefers the stale route to another office's live one sends its packets where they are dropped, as it does for any restarting router.

**Why it is no limit.** It was called one, by this argument. Let the site lose power, and let two customers' routers each have had one route. The first returns at once without its route. The second returns
with its route after 60 s. Until then the border has one message that removes the first route without naming it, End-of-RIB, and that removes the second too. So it must name the first, and nothing in the site knows it.

A review found that this holds only for designs that write no route to disk and have one session for all customers. It also needs the whole site to lose power. The bug needs only one border's hosts,
and then the other border knows the route, and so does the sandbox that withdrew it.

**Tried.** Nothing was built. The other border, or the sandbox, could keep a record of withdrawals. To load the other border's table and end at once would withdraw the slow customer's live routes whenever that has restarted too.

**Until it is fixed.** Nothing needs doing. Sandboxes and other sites do not wait for another VPN.

**Test.** Expected to fail: `tests/border/restart_test.cc`: `AReflectorSoonLosesARouteThatDiedWhileTheBorderHadNoHost`.
