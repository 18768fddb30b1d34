# The API gives a stranger another site's public prefix, and with it that customer's packets

Bug KN37. Open. Effect: isolation.

**Found by** a reading of the project's own records, KN37.

**How it showed.** A bank in one site had 203.0.113.0/24. In another, a provisioner's `POST /v1/apply` gave a stranger 203.0.113.0/25, and the Internet's answers to the bank arrived at the stranger's router.

**Cause.** [Only `perch` compares sites](bug-internet-collisions-between-sites.md). By reading, a rollback or two applies at once do the same, and so does another site's Internet target.

**Until it is fixed.** Assign public prefixes with `perch apply` and the whole fleet file, and run `perch check` after any other change or rollback.

**Test.** `tests/interop/test_api_gives_away_another_sites_prefix.py`. No fix has been tried.
