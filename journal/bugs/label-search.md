# Handing out labels to many new customers took a time that grew with the square of their number

Bug B1. Fixed. Effect: overload.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** An apply of 20,000 new customers held the leader for 12 s.

**Cause.** Past the site's own 4,095 labels, each customer's search tried every label that those before it had taken.
Addresses were searched in the same way.

**Fix.** A search skips what the one before it found taken. The results are the same.

**Test.** `tests/controller/config_test.cc`, `TensOfThousandsOfNewCustomersGetTheirNumbersQuickly`.

**Cost.** None known.
