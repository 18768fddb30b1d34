# A customer that has moved to a host with no RPKI data accepts invalid routes

Bug KN40. Fixed. Effect: routing.

**Found by** a reading of the project's own records, KN40.

**How it showed.** A sandbox that rejected a neighbour's routes moved to a host with no data. A new route, which the same ROA forbade, was passed on.

**Cause.** Only the verdicts move with a sandbox. With no data, a new route is [`unverified`](../../docs/origin-validation.md), and accepted.

**Fix.** A sandbox that comes from a host with data to one without filters `unverified` routes under `reject_invalid`. That lasts until data comes, or for the 2 hours that the data left behind would have lasted by default.
After that it accepts them, as it would have where it was, since a dead cache must not keep a customer off the Internet for good. To move the data with the sandbox would add 26 MB to each copy.

A sandbox that restarts with no copy knows of no earlier data, and starts as a new one does.

**Test.** `ThatTheLastDataForbadeAreNotAcceptedAfreshOnAHostWithNoData` and the tests around it, in `tests/sandbox/origin_validation_test.cc`.

**Cost.** Meanwhile a valid route that is new, or comes back after a withdrawal, is filtered too. One advisory field of saved state.
