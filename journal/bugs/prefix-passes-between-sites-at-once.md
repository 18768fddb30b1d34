# One `perch apply` of two sites' files passed a public prefix to a stranger at once

Bug XA3. Fixed. Effect: isolation.

**Found by** an independent test of the holds on public prefixes, XA3.

**How it showed.** With its holder's nodes paused, one file took a prefix from a customer, and another gave it to a stranger at another
site. Both were stored. In two commands, the second was refused.

**Cause.** `perch` compares the sites before it sends any file. The prefix was then no longer in the first site's proposed config, and not yet held.

**Fix.** What a file makes a customer give up counts as held in that comparison.

**Test.** `tests/interop/test_prefix_passes_between_sites_at_once.py`.

**Cost.** A prefix passes to another tenant's site in two commands.
