# On Linux 6.12 an I/O node fell back to user space, and did not say why

Bug G410. Fixed. Effect: overload.

**Found by** `full-site-plain.yaml`, which would not start on a second machine.

**How it showed.** "the kernel refuses the program: Argument list too long". Debian's 6.12, which is also Debian 13's kernel, said the same under qemu. Its 6.1 and this machine's 7.3 took the program.

**Cause.** The verifier gave up after 1,000,000 steps. It walks a loop to each of its ends, and all that follows again for each end that it can tell apart. The search for a gateway that answers has 256.

Our first guesses were wrong: memlock, bpffs, the 512 MB map, a signal during the load. So was the next, the function that the verifier named. That is only where the steps ran out.
Leaving out one loop at a time found them:

| thousands of steps | 6.1 | 6.12 | 6.18 |
| --- | --- | --- | --- |
| as it was | 424 | over 1,000 | |
| the trie's depth hidden from the verifier at each level | 382 | 940 | |
| and the search for a gateway in a global function | 137 | 241 | |
| with VLAN tags and both policers, which came meanwhile | refused, for 544 bytes of stack | 418 | 474 |
| **and uRPF and the loop over an ACL in global functions; the packet's record off the stack** | 144 | 316 | 354 |

Two changes gained nothing, and were taken out again: a global function for a trie node's own prefixes, and a compiler barrier between ACL rules.

**Fix.** Those above. An error now has the kernel's release and the verifier's last line, or libbpf's first; debug logging has the whole log. If tc fails too, `perch nodes` shows both reasons.
A kernel without BPF is no longer called a lack of capabilities.

**Test.** `tests/offload/offload_test.cc`: `Verifier.TakesBothProgramsWithTheLargestTablesInHalfItsSteps` and `Verifier.GivesTheOperatorItsReason`. They judge only the kernel at hand.
`scripts/other-kernels` boots 6.1 and 6.12 and runs them there, with the comparison of kernel and user space. Its first run caught the stack.

**Cost.** A call for a packet that meets an ACL or uRPF.
