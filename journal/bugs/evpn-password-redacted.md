# Applying the printed site stored `<redacted>` as its EVPN passwords

Bug ST1. Fixed. Effect: config.

**Found by** an independent test of stored config, ST1, and a review of the design, DR2.

**How it showed.** In a site with direct peering, `perch get site | perch apply -f -` said that the site had changed. The sessions to the
leaves went down, and a customer's host lost 10 of 10 pings.

**Cause.** `Catalog::complete_site` returned early for a site without borders, before it restored the secrets and validated the site. EVPN's
passwords had been added to that step later.

**Considered.** Refusing `<redacted>` everywhere. A site that was hit has that text in its backups and its history, which could then be
neither restored nor rolled back to.

**Fix.** Every site has its secrets restored and is validated. `<redacted>` for a peer with no stored password is refused. Only a restore or
a rollback may bring the text back, and only where no real password is stored.

**Test.** `Secrets.*` in `tests/controller/stored_changes_test.cc`; `tests/interop/test_evpn_password_overwritten.py`.

**Cost.** None. A password that was overwritten must be applied again.
