# A merger let a rejected tenant in, in another site or when its trial lapsed

Bug RG6. Fixed. Effect: isolation.

**Found by** an independent tester.

**How it showed.** A service rejected a tenant, which was then merged into another in a joined site. Or the merger was on trial, the former name was taken out of the term, and the trial lapsed. 40 of 40 packets for a bank went to that party.

**Cause.** The terms were looked at only in the merger's own site, and only at the merger.

**Fix.** `perch rename-tenant` looks at the lists of the other sites too. During the trial, a term that rejects the one tenant must reject the other.

**Cost.** A partner in another site must name both tenants first, or the merger needs `--unchecked`. A client of the API must look for itself.

**Test.** `ThatIsAnothersStaysInARejectingTermWhileItIsOnTrial` in `tests/controller/whole_config_test.cc`; `test_sites_agree_on_a_renamed_tenant` in `tests/cli/test_fleet.py`.
