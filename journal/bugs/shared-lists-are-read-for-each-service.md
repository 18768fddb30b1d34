# Checking 1,000 services that share two long prefix lists took seconds of the leader

Bug RE4. Fixed. Effect: config.

**Found by** an independent test of [the fix of QJ4](partners-check-stalls-the-leader.md).

**How it showed.** A shared policy gave each of two partners a shared list of 20,000 prefixes. `perch apply --check` of 1,000 small customers with that policy was one step of 4.6 s.

**Cause.** The search for overlaps made and sorted the 40,000 grants anew for each customer.

**Fix.** While one config is judged, it keeps whose each address of the shared lists is, once for each way in which services give those lists to partners. The partners' names and targets are no part of that way.
A service's own prefixes are looked up in it. And a term that names its tenants is considered for one shared target, as the others show the same overlaps.

**Considered.** To keep the verdict for each shared policy. It depends on the customer's tenant and targets too, and would not help a policy of the customer's own that names shared lists.

**Cost.** Each service still takes a step for each term of its policy. The lists are read again for each different way of using them, and for each stored service that is open already, when it or its site changes.

**Test.** `ServicesOfSharedLists.*` in `tests/controller/shared_service_test.cc`.
