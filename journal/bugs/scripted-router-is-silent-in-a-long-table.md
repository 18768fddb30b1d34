# A scripted router sent no keepalive while it read a long table

Bug CF4. Fixed. Effect: tests.

**Found by** a run of the tests beside builds, in which `test_the_far_router_loses_no_route` got 49,961 of its 50,000 routes.

**Cause.** That router only answered keepalives, and a sandbox sends none between UPDATEs. On crowded cores the table took over 9 s, and the sandbox rightly ended the session. The scripted routers of all tests also had one share of the cores together.

**Fix.** It sends a keepalive after an UPDATE if it has been silent for 3 s, and each worker has a share of its own.

**Test.** The same one. It shows this only on crowded cores.
