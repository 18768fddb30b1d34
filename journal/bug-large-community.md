# Large communities that begin with 0 vanish between a customer's offices, and nothing says so

Bug RC5. Open. Effect: routing.

**Found by** an independent record of a whole site, RC5.

**How it showed.** A route lost the community `0:1:2` between two offices, and `perch explain` did not say so.

**Cause.** Every large community that begins with 0 is taken for one of Perch's own.

**Until it is fixed.** Begin large communities with an AS number.

**Test.** `tests/interop/test_large_community.py`. No fix has been tried.
