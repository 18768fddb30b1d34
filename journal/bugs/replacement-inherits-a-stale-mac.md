# A station whose MAC changed while the hosts were down stayed dark for up to 12 s more

Bug XC3. Fixed. Effect: routing.

**Found by** an independent test of the fixes to last routes, XC3.

**How it showed.** 20 addresses failed over while no host ran, and lost about 700 packets after the customer was served again. No release had this.

**Cause.** The replacement waited up to 10 s to check an entry that it took over from the gate, and then asked the old MAC three times.

**Fix.** It asks by broadcast from the first, and spreads the checks by their number, about 400 a second. The same case loses 4 packets.

**Test.** `tests/sandbox/last_routes_test.cc` and `tests/interop/test_replacement_inherits_a_stale_mac.py`.

**Cost.** One broadcast for each station. One that does not answer is forgotten after three requests instead of six.
