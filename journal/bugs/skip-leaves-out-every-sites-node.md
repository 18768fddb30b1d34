# In a fleet, `perch patch --skip host-1` left out the healthy host-1 of every other site too

Bug PE5. Fixed. Effect: status.

**Found by** an independent test of the operator's tools, PE5.

**How it showed.** Two sites had a host-1, and one of those was down. The patch's plan had neither, and said nothing of that.

**Cause.** The bare name was matched in each site, and only had to be in some site.

**Fix.** A name that several sites have is refused, as other commands refuse it.

**Test.** `tests/cli/test_patch_of_a_fleet.py`.

**Cost.** To leave out the namesakes of several sites, each must be named with its site.
