# Beside a silent standby, a scrape could wait 2 s on every page

Bug GK4c. Fixed. Effect: status.

**Found by** an independent test of [GK4's fix](unheard-gate-and-leader-lose-the-counts.md), on the real programs.

**How it showed.** One of two I/O nodes was frozen, and stayed the standby of the other's customers. Under a leader of 0.2.1, a scrape of 120 customers with 50 circuits each had no answer after 60 s.
Under this build's leader but with no hosts, one of 60 customers took 29 s. Prometheus gives up after 10 s by default, so no customer would have been billed meanwhile.

**Cause.** A gate may show such a customer only to a leader that stores the reading, and only while it hears the owner. Otherwise it waited 2 s for the standby, and then left the customer out. A page has about 64 rows.

**Fix.** It waits only until the standby's lease is over, which is once for all pages. After that it leaves the customer out at once.

**Test.** `tests/interop/test_scrape_beside_a_silent_standby.py`.

**Cost.** Beside such a standby, a scrape can miss a customer whose owner is just changing. It counts that as missing.
