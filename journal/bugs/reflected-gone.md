# With no key, a "gone" could be forged wherever a solo runs

Bug X11. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** A solo's heartbeat to its gate, sent to its host as if from the gate, drew a sealed word that the gate was
gone, and the solo believed it. A changed source port did the same to a host, in a gate's eyes.

**Cause.** A host and its solos share a certificate, and the seal named two incarnations but no direction, address or port.

**Fix.** The key names both addresses, in order, and the nonce has both ports.

**Test.** `tests/node/reflected_gone_test.cc`; `tests/security/test_reflected_gone.py`.

**Cost.** The protocol: hosts and I/O nodes cannot talk to those of an earlier build, so a site that runs one cannot be patched
node by node to this. And nothing between two nodes may translate ports.
