# Routes beyond `max_prefix` are advertised, and cut another office off

Bug RT2. Fixed. Effect: routing.

**Found by** an independent test of routing, RT2.

**How it showed.** A router with `max_prefix: 10` sent one UPDATE of 900 prefixes. All reached the other offices. One with `limits.routes: 500` closed its sessions to the borders, and was dark.

**Cause.** The limit was checked after a whole UPDATE was in the table. The flush that followed is a walk, and the announcements went out before it.

**Fix.** A slice of an UPDATE ends with the prefix that breaks the limit. So the table never holds more than that one too many, as when each prefix has an UPDATE of its own.

**Test.** `tests/interop/test_prefix_limit_leaks.py`.

**Cost.** The UPDATEs of a router that is close to its limit enter the table in smaller parts.
