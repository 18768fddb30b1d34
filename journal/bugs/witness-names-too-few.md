# An era did not wait for a new I/O node, because others had been started again

Bug Y2. Fixed. Effect: recovery.

**Found by** a developer or a reviewer; which was not recorded.

**How it showed.** With scripted nodes. The host whose word had begun an era named four new processes of known I/O
nodes, and then an I/O node that etcd had lost. The era ended without that node, which may have been serving unheard.

**Cause.** Such a host [may name only four](forged-numbers.md), and each new process of a known node counted as one.

**Fix.** Those do not count, as the era awaits the node anyway. An I/O node is still missed if it is the fifth that etcd
does not know, and no other node that is heard names it.

**Test.** `tests/controller/forged_numbers_test.cc`: `IoNodesThatEtcdKnowsDoNotUseUpTheWordOfTheHostThatBeganTheEra`.

**Cost.** None known.
