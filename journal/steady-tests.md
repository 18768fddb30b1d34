# Finding the tests that fail by chance

Topic: testing. Tests that run by the clock are repeated on crowded cores and under brief stops, and each failure is traced to its cause.

**Problem.** `scripts/test` twice passed, and then failed in CI for one test each time.

**A race that the thread sanitizer imagined.** spdlog makes its default logger on first use, behind a guard that is compiled into Debian's library,
where the sanitizer cannot see it. In `daemon_test` the first use came, by chance, from an event loop that logged a stall. Another thread's next line was then reported as a race with it.
`tests/main.cc` now makes the logger before any thread, as the programs do.
