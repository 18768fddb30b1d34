# A customer that has moved to a host with no RPKI data accepts invalid routes

Bug KN40. Open. Effect: routing.

**Found by** a reading of the project's own records, KN40.

**How it showed.** A sandbox that rejected a neighbour's routes moved to a host with no data. A new route, which the same ROA forbade, was passed on.

**Cause.** Only the verdicts move with a sandbox. With no data, a new route is [`unverified`](../docs/origin-validation.md), and accepted.

**Until it is fixed.** Drain a host for which the status has `no_rpki_data`.

**Test.** `tests/sandbox/origin_validation_test.cc`: `ThatTheLastDataForbadeAreNotAcceptedAfreshOnAHostWithNoData`. No fix has been tried.
