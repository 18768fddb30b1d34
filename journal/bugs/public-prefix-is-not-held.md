# A public prefix went to another tenant while its last holder still announced it

Bug BD2, DR6. Fixed. Effect: isolation.

**Found by** an independent test of the borders, BD2, and a review of the design, DR6.

**How it showed.** A bank's nodes were cut off from the controllers. Its public prefix was given to a florist, which was
reported to be in effect. The bank then got 40 of the florist's 40 packets from the Internet.

**Cause.** `Catalog::check_internet` compared stored config only. What `Vacated` holds was a list kept by hand, and Internet access was
never added to it.

**Fix.** A record of `Vacated` has `tenures`: what the customer gave up under each tenant. A public prefix stays there until its gates
and its sandbox have let it go. Until then no other tenant gets anything that overlaps it, neither in the same apply nor by changing its
`tenant`. A restore or rollback that passes one on stores the heir, and holds it back. Backups keep these holds, and
`/v1/identities` lists them for the check between sites.

**Tried.** We first held a prefix for 120 s more, as a target is held. The case's control then failed, as it passes a prefix on at once in a healthy site.
It was right: a customer that has let go drops what an old route brings it, so the wait bought nothing.

To accept a move within one apply, the leader would have to keep the heir's new config from its nodes. A new leader does not have the old one, and two
customers that swap prefixes would wait for each other. So that is refused, as it is for VNIs and targets.

**Test.** `tests/controller/holds_test.cc`, where `HeldKeys` also fails for any new key of a customer that nobody has judged,
and `tests/interop/test_public_prefix_is_not_held.py`.

**Cost.** Passing a prefix to another tenant takes two applies. A controller of 0.2.0 overlooks the new field, and so holds
none of this while it leads. It refuses a backup that was made while anything was in `tenures`.
