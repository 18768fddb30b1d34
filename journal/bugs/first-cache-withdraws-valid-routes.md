# Turning RPKI on withdrew valid routes until the hosts had loaded the data

Bug PE1. Fixed. Effect: routing.

**Found by** an independent test of the Internet's edge, PE1.

**How it showed.** One apply gave a site its first cache, and a gateway a policy that rejects `unverified`. A valid route was gone for 19.6 s.

**Cause.** The new config imported the old routes again before there was data, and with no earlier verdict they were `unverified`.

**Fix.** Until a table has had its first data since validation was last turned on (ZB4), an accepted route counts as not validated. The first data judges it. A verdict of its own for such routes would be more exact, but a host of 0.2.0 could not read it.

**Test.** `ThatAreInUseAreNotRejectedWhileTheFirstDataIsOnItsWay` in `tests/sandbox/origin_validation_test.cc`.

**Cost.** If no cache has ever worked, a term that is added to reject `unverified` spares the routes that are accepted already. One advisory field of saved state.
