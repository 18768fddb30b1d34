# A neighbour that had broken a `max_prefix` with no retry came back with its config unchanged

Bug R22. Fixed. Effect: routing.

**Found by** a tester.

**How it showed.** It did after a change of the customer's `limits.data_pps`, and after the loss of both hosts.

**Cause.** Any change of `limits` ended every wait, and so did a restart of the sessions.

**Fix.** Neither ends this one. A sandbox that starts with no copy cannot know of it, and holds the router to the limit anew.

**Test.** `tests/bgp/routes_test.cc`: `MaxPrefixWithNoRetryOutlastsOtherLimitsAndARestartFromACopy`.

**Cost.** None.
