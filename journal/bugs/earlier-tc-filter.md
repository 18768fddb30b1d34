# `perch nodes` said `tc` while an earlier filter sent every packet to the socket

Bug PX8. Fixed. Effect: status.

**Found by** a test from a public report of another router's fault.

**How it showed.** With a filter at priority 1 that passes all IPv4, 200 of 200 packets went to the node's thread. That thread's time was also left out of the node's measured capacity.

**Cause.** The node checked that its filter exists, not that packets reach it.

**Fix.** The program sets a flag for each of the node's datagrams, and the node compares that with what its socket gets. If three reports in a row had datagrams that the program never saw, the path is lost, whatever took it.
The node then moves the program to tcx, which runs before all filters. If it cannot, the status has `fast_path_lost`, and the thread's time counts toward capacity.

**Options.** tcx from the start would hide packets from every operator's filters, also where there is no conflict. Counting each packet in place of a flag would find a partial bypass too, but costs every packet a store.

**Test.** `tests/interop/test_earlier_tc_filter.py`. The branch for kernels without tcx has not been run on one.
