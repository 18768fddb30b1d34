# With no host, a harmless term in a chain of policies ends all of a router's last routes

Bug QC4. Open. Effect: routing.

**Found by** an independent tester.

**How it shows.** The gate stops forwarding by 203.0.113.0/24, though the change concerns only 10.60.0.0/16.

**Trigger.** A neighbour has `import_policy: [martians, office]`, and its customer has lost both hosts. `office` gains a term before its last, which has no name. The same terms and change in a single policy stop nothing.

**Cause,** as read. A chain names an unnamed term by its number, and `outline_of()` in `io/tables/route_sources.cc` digests the name. So each later term counts as changed, and one of them names no prefix.

**Until it is fixed.** Change no policy of a chain while a customer that uses it has no host or is recovering.

**Test.** `tests/interop/test_change_of_a_chain_ends_all_last_routes.py`.
