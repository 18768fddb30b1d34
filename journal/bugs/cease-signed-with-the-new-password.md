# A router missed the Cease if the same apply changed its password

Bug CN3. Fixed. Effect: routing.

**Found by** an independent test of clients and connectors, CN3.

**How it showed.** One apply gave a neighbour a new `md5_password`, and `shutdown` or a new `asn`. The router kept the
session and the routes, with only its hold timer to end them.

**Cause.** `Session::configure` queued the Cease, and then gave every connection the new key, which the router lacked.

**Fix.** A connection that is closing keeps its key. Borders and EVPN share the code.

**Test.** `Configure.SignsACeaseWithThePasswordOfItsSession` and
`tests/interop/test_cease_is_signed_with_the_new_password.py`.

**Cost.** A router that has already changed the key of its live connection cannot read that Cease.
