# An invalid route is accepted if its customer loses both hosts while the RPKI caches are down

Bug KN40b. Fixed. Effect: routing.

**Found by** a review of [the argument that this is no wrong answer](../what-no-input-tells.md). It is the remainder of [KN40](rpki-fails-open-after-a-move.md), and 0.2.1 has it too.

**How it showed.** A sandbox filtered a route that a ROA forbids. The cache was stopped, and both hosts were restarted. The replacement accepted the route as `unverified`, though the data had two hours left.

**Cause.** The data lives only in each host's memory, and a host gets it only from a cache. A sandbox that restarts with no copy does not know that there was any.

**Considered.** Telling the replacement that there was data, so that it filters `unverified` routes. That would filter all its routes, the valid ones too. Getting the data from another host, which is no help when all have restarted.

**Fix.** Each host writes its data to `rpki` in its `data_dir` whenever a cache has confirmed it, with the time at which it expires. A host that starts takes that for an old cache's data: it waits for a cache as before, and goes by the file if none answers.
A file that is damaged, or came from none of the present caches, is passed over.

**Test.** `tests/interop/test_restart_forgets_rpki_data.py`.

**Cost.** A write of about 12 bytes an entry for each answer of the cache, on the thread that talks to it. A host on a new disk has no data until a cache answers, as in a site that never had any.
