# Turning RPKI on withdrew valid routes, if it had been turned off after its data expired

Bug RF3. Fixed. Effect: routing.

**Found by** an independent test of recent fixes, RF3.

**How it showed.** A cache died, its data expired, and `rpki_caches` was removed. Later a slow cache was named. Under a policy that rejects `unverified`, a gateway's routes were withdrawn until data came.

**Cause.** A table forgot that it had had data only when its digest changed to zero with validation off. At the expiry it became zero with validation on, and did not change again.

**Fix.** It forgets whenever it has no data and validates no neighbour's routes.

**Test.** `Origins.ThatAreInUseAreNotRejectedIfValidationWasTurnedOffAfterItsDataExpired`. The case with a real cache, which takes over ten minutes, was not run again.

**Cost.** While its data is expired, a sandbox looks for a validating neighbour in each slice of work.
