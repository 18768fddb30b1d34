# A policy that accepts `unverified` by name filtered every route on a site without caches

Bug YC2. Fixed. Effect: routing.

**Found by** an independent test of the fixes to Internet access, YC2.

**How it showed.** A gateway's default route was rejected by the policy's last term. No release had this.

**Cause.** The fix of CT12 let no condition on `rpki` match a route that is not validated.

**Fix.** Such a route matches `unverified` as before, except in a term that rejects.

**Cost.** None.

**Test.** `tests/interop/test_policy_that_accepts_unverified.py`.
