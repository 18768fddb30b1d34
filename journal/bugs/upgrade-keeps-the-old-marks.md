# Routes that 0.2.0 has sent stay open to strangers after a live upgrade

Bug ZB3. Fixed. Effect: isolation.

**Found by** an independent test of the fixes for [many partners](ninth-partner-admits-strangers.md) and [public prefixes](api-gives-away-another-sites-prefix.md), ZB3.

**How it showed.** After two sites were upgraded node by node, a stranger still got the route of a bank with nine partners, and was still given half of an announced public prefix.

**Cause.** Sessions outlive the upgrade, and nothing sent the old routes again with their new marks. Imports had the same fault: 192.0.0.0/8 from the Internet, which 0.2.0 accepts, stayed in use.

**Fix.** A sandbox saves a number for how its build handles the backbone's routes. If it takes over a state with another, or with none, its first slice of work runs those routes through the import rules again, and begins to send its own again.
Neighbours are sent theirs only if the choice of a floating route or of our next hop can have differed, and a floating route that is no longer offered is withdrawn.
The number is advisory, so 0.2.0 takes the sandbox back and forgets it, and the next upgrade does all this again. A check in `resume()` would have missed moves, which are not an input.

**Test.** tests/interop/test_upgrade_keeps_the_old_marks.py (of 0.2.1).

**Cost.** Each time that a sandbox passes from 0.2.0 to this release, it walks its table and sends each border or reflector its routes once more. A border passes on only those that differ.
