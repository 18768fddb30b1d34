# The gate's program took 87% of the steps that the verifier of Linux 6.12 allows

Bug G610. Fixed. Effect: overload.

**Found by** `scripts/other-kernels`, in the last checks before a release.

**How it showed.** `Verifier.TakesBothProgramsWithTheLargestTablesInHalfItsSteps` failed on 6.12, with 874,821 steps of 1,000,000. The program still loaded and forwarded.
But the count depends on the kernel and the compiler, and a gate whose program is refused [forwards in user space](newer-kernels-refuse-the-gate.md). No release had this.

**Cause.** `can_send` searches up to eight slots for a switch, and was inlined. Since df6821e3 a flow hash and three indexed loads follow that loop, and the verifier walks them for each of its ends and each way into it.
`refuse` is inlined in seven places, and had gained a loop too.

Our first guesses were that loop and a new test in each ACL rule. Leaving them out saved only 49,000 and 92,000 steps. Loading the program of each commit found the rest.

| thousands of steps, at tc | 6.1 | 6.12 |
| --- | --- | --- |
| 0.2.0 | | 316 |
| a way to the switch for each source port (df6821e3) | | 732 |
| later fragments in ACLs (16266692) | | 825 |
| a share of ICMP answers for each PE (eca33ef7) | | 875 |
| `can_send` in a global function | 196 | 450 |
| **and `refuse`** | 161 | 349 |

**Fix.** Both are global functions in `src/offload/kernel_tables.h`, which the verifier checks once.

**Test.** That test, unchanged, under `scripts/other-kernels`. `scripts/test` runs it only on the kernel at hand.

**Cost.** One more call for each packet that the kernel forwards or refuses. It was not timed.
