# Each host on a machine claimed all of its memory, whatever its cgroup allowed

Bug F37c. Fixed. Effect: overload.

**Found by** a review of the defaults.

**How it showed.** The guide advises several hosts on a machine. Without `memory_mb` each offered the whole machine, so the leader could plan several times what there was,
and no host would have called itself full before the kernel killed it.

**Cause.** The default was the machine's physical memory.

**Options.** `perch init` sees only addresses, and cannot tell which share a machine. A host could count its neighbours by lock files, but the first to start would take everything,
and containers share no folder. The leader hears them all.

**Fix.** A host names the pools that it draws on: its kernel's memory, and each cgroup around it that has a limit, in v1 or v2. The leader divides each pool equally between its hosts, after what
`memory_mb` has given away. A host's share is its least, and the leader tells it, so that its own limit agrees. A `memory_mb` above what the machine or cgroup allows is lowered, with a warning.

**Test.** `tests/interop/test_shared_memory.py`; `tests/controller/memory_shares_test.cc`; `tests/daemon/memory_pools_test.cc`, on folders that stand in for cgroups.

**Cost.** Shares are not stored, so they are too large while a new leader has yet to hear one of a machine's hosts. What a small cgroup leaves of its part is not handed on.
Other programs are not counted: set `memory_mb` or a cgroup's limit where they need much.
