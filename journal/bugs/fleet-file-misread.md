# The web page sent one site's token to another, and left that site out

Bug V2. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** A fleet file had one site as `perch` writes it and a second on one line, as docs/cli.md prints it. The page listed one
site, took the second site's controllers for the first's, and sent them the first site's token.

**Cause.** The page read YAML with regular expressions, and took every IPv4 address that it found for a controller.

**Fix.** It reads the file with Debian's js-yaml, takes addresses only from `api`, and refuses unknown and repeated keys
(`web/fleet_file.js`). `perch` had a fault of the same kind: of two files joined end to end it read the first, in silence. It now
refuses a repeated key.

**Test.** `tests/web/test_fleet_file.py`, all cases.

**Cost.** The build needs the package node-js-yaml, which brings Node.js; `perchd` and the page are 108 kB larger. The page no longer
accepts two files joined end to end, which `perch` never read whole.
