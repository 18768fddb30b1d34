# `scripts/fuzz` did not build

Bug G11. Fixed. Effect: tests.

**Found by** a review from outside, at d166386.

**How it showed.** With no arguments it fuzzed nothing, as `api_fuzz` failed to compile.

**Cause.** `tests/sim/underlay.cc` initialised an aggregate with parentheses, which Debian's clang lacks. `scripts/test` replays the
fuzzers' corpora with g++, and gave only the product to clang-tidy.

**Fix.** Braces. The stage `tidy` of `scripts/test` now also has clang parse the test code that the fuzzers are built from.

**Test.** That stage fails without the fix.

**Cost.** Some seconds of `scripts/test`.
