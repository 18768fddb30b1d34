# A site was `healthy` while its sessions were reset every 9 s

Bug PX2b. Fixed. Effect: status.

**Found by** a test with a narrow gateway, from a public report of another router's fault.

**How it showed.** No routes passed, each backbone session ended at its hold time, and the status had no problem in 30 looks of 30.

**Cause.** The status looked only at whether a session is up now.

**Fix.** The owner reads its sandbox's history of sessions, which moves with it, and reports the peers that flap. See [what is not known to work](../not-known-to-work.md) for the rule.

**Test.** `tests/bgp/history_test.cc`, `tests/controller/alert_figures_test.cc` and `tests/interop/test_faults_in_the_status.py`.
