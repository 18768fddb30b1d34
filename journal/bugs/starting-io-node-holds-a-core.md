# One test's starting I/O node made another test's gate fail over

Bug CF3. Fixed. Effect: tests.

**Found by** a run of the tests beside builds. In two of them a move failed, as a gate had not been woken for 90 to 100 ms, though its deputy has real-time priority.

**Cause.** A probe of real-time priority on each core was held up 113 times in two minutes, mostly in pairs: for 170 ms, or for 1 to 1.5 s. A profile showed the kernel clearing a BPF array, which is an I/O node's tables, of 64 MB or the default 512.
This kernel does not preempt that, and the virtual machine has to fetch each fresh page. Whatever waits for that core waits that long.

**Wrong guess.** That the builds had simply starved the gates.

**Fix.** Sites that share their cores have tables of 8 MB, unless their test is marked `large_tables`. No site of the tests of interop has over 64. The test that follows the manual keeps the default, and runs alone. The same probe was then held up 6 times in seven minutes.

**What is left.** The seven files with large tables still hold a core for 170 ms as their sites start. No test asserts that its tables fit in 8 MB. In service, a node that shares a machine with a starting I/O node can be stalled in the same way.

**Test.** None shows it at will.
