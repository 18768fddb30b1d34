# Beside a large backbone, a border's copy or a reflector's restart stalled and crashed hosts

Bug LD2, LD3. Fixed. Effect: routing.

**Found by** an independent test under load, LD2 and LD3.

**How it showed.** A reflector had 720,000 routes under 180,000 RDs, which nobody imported. A drain of a border's host made two other hosts take themselves for hung.
When the reflector closed its sessions, four hosts stalled for up to 455 ms, and routers with BFD were reset. The 238 ms of [the large site](../large-site.md) fit this, but that run was not repeated.

**Cause.** Only a border's pages were copied in chunks. Its tables, targets and peers were saved in one call and loaded in one. Marking a peer's routes stale, starting or ending its feed,
counting its routes and freeing the RIB at a restart each visited all its tables at once.

**Considered.** Sending again what changes behind the copy, as a customer's table does. A border's tables, peers and targets all name each other, so every write would have had to be noted.
Subscribing a reflector only to tables with clients' routes would save memory, but the last release could not take such a border over.

**Fix.** The large sets and maps are copied on write (`border/paged.h`). A copy sets them aside in constant time, and sends, loads and frees them in slices (`border/pour.h`).
A walk takes a set of tables as its list of work, and an announcement first brings its own table up to date. Counts are kept as they change. Clients hear of stale routes 64 at a time.

**Test.** `cost_fuzz --borders --largest`, with 300,000 RDs and 2,500 clients; `Rib.DoesSoThoughChangesOvertakeItsWalks`; `tests/interop/test_border_copy_hangs_hosts.py` and `test_reflector_reset_stalls_hosts.py`.
As the least of six runs, the longest slice of work takes 4.2 ms, a chunk 5.0 ms, a query 0.2 ms, and a restart 10.5 ms, which is just over its bound.
The drain of the first now takes 1.4 s. The lab has `--foreign-rds`.

**Cost.** A peer's `advertised` follows each table's turn at being sent. During a copy, what changes is held twice. A host asks for slices by a new field, so the last release is still sent, and still sends,
[a border whole](upgrade-stalls-a-borders-hosts.md). A change of config, a promotion and a restart still visit every client once.
