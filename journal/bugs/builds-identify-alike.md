# Builds that could not work together looked alike, and the site looked healthy

Bug F34. Fixed. Effect: status.

**Found by** a review.

**How it showed.** d166386 and a1e777d both said 0.1.0 and formats 1-4, yet neither could read the other's copies. `perch patch` printed "host-0 is patched", the next drain ran to its timeout with no reason,
and the status stayed `healthy`.

**Cause.** Layout and behaviour had changed while the format's number stood still. A node whose range really differed was given no customer, but that was no problem in the status either, and a patch went on to the next node.

**Fix.** Nodes speak format 5 alone, and formats 1 to 3, which no release had stored, are deleted with their seven conditions. Controllers still read stored format 4. Every process names its build in its Hello, and so in `perch nodes`.
A node that does not speak the site's format is the problem `incompatible_build`, and `perch patch` stops at it, leaves it drained, and names its build.

**Options.** A build could be named by its commit. But an edited tree then passes for the commit, and a tarball needs a fallback. A digest of the sources has neither fault. Its price is that the name does not lead to a commit.
Refusing every build whose digest differs would be safe, but would forbid patching Perch itself, even with a change to the CLI alone. So the format still decides, and two builds that behave differently at one format pass sandboxes
[by their state](../checkpoints-between-builds.md).

A node file may hold the site at format 4 or lower. Refusing it would keep a node down after an upgrade for the sake of a hold that can no longer be honoured, so such a number counts as the oldest format that is spoken.

**Test.** `tests/interop/test_incompatible_build.py`, and `MixedSite.IsNotHealthyWithANodeOfTheLastRelease`. With one format, the site's rise and fall between two has no test until there is a sixth.

**Cost.** The upgrade from 0.1.0 stops the site once. Any edit of a source relinks the programs.
