# A backup office cannot send to the Internet from its public prefix

Bug BD13. Fixed. Effect: routing.

**Found by** an independent test of the borders, BD13.

**How it showed.** The gateway dropped all 40 packets of an office whose announcement was the worse one, as `unknown_pe`.

**Cause.** That office exports nothing, and a gateway knows only the PEs whose routes it imports.

**Fix.** An office that exports none of its listed public prefixes announces 192.0.0.8/32 with `customers` and NO_EXPORT. To export its own path though that is not the best was rejected: it could draw packets, and does nothing for an office that has no such path.

**Cost.** One more route at the gateways for each such office. After an upgrade, any office may announce it until its public routes are next sent.

**Test.** `tests/interop/test_backup_office_cannot_send.py`, and `AnOfficeThatAnnouncesNoneOfItsPublicPrefixesStillSendsFromThem` in `tests/border/internet_test.cc`.
