# An era did not wait for a new I/O node, because others had been started again

Bug Y2. Open.

**How it showed.** With scripted nodes. The host whose word had begun an era named four new processes of known I/O
nodes, and then an I/O node that etcd had lost. The era ended without that node, which may have been serving unheard.

**Cause.** Such a host [may name only four](bug-forged-numbers.md), and each new process of a known node counted as one.

**Tried.** Nothing yet.

**Test.** `tests/controller/forged_numbers_test.cc`: `IoNodesThatEtcdKnowsDoNotUseUpTheWordOfTheHostThatBeganTheEra`.

**Cost.** None known.

**Until it is fixed.** After etcd has been set back unannounced, check that every I/O node is in `perch nodes`, and
switch off any that is not.
