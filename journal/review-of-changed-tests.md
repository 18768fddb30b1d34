# Which changed tests had become weaker

Topic: testing. Every test, checker and scenario that lost lines after a1e777d was read by a reviewer who wrote none of them. Those that excused more got their faults and assertions back.

**Problem.** A test that is rewritten beside the code that it judges can lose its teeth and stay green. Tenants, `perchd export` and the single format each removed a mechanism that tests had asserted.

| test | what it had lost | now |
| --- | --- | --- |
| A revoked key after a sole survivor | It had become a plain restart. | Restated for a recovery, it **failed**: a founder without the list made the revoked controller a voter. |
| `Window.FramesThatAreNotParked…` | Its frames were parked, and it failed. | The customer is turned away first. It fails if their cost is not counted. |
| `Paths`, `SelectiveAnswers` | Silent and hostile routers answered every flood probe. | They ignore those too. |
| `PassedOnTarget`, `ExchangedTargets` | A new leader, rollbacks, a second change, a rejecting firewall, a shadow that stays off. | Each is restated: no leak, and the site settles. |
| `LostWrites.ASandboxGoesBack…` | The loss of its gate and its owner. | Restored. |
| A stolen key and another's label | The frame to the victim's own MAC address. | Both frames are sent. |
| A node that is missing from a flood list | The probes had 10 s, not 3. | 3 s. In eight runs they took 1.4 to 1.9. |
| A disk from before a recovery | That all three controllers vote in the end. | They must, once that disk is emptied. |
| `…InTheTimeOfFastBfdOnAverage` | A mean of 96 faults hides one that is never noticed, which a mean of 12 did not. | Each must end within 900 ms. |

That last test had gone from 12 faults to 96 after it failed, which could have hidden a slower gate. It did not. Over 384 faults the mean is 276 ms at a1e777d
and 279 now, each with a standard error of 3. Of 32 dozens, one passes the limit of 300 at a1e777d too, and four do now.

**As strict as before.** The eleven [twins](simulating-cpu-time.md), the tests of promotions, the model, the tests of the status and of counters, and the marks of known bugs, which now excuse only a symptom.
clang-tidy 22 runs every check that 14 did. In the full table's test only BFD skips [the shaper](a-shaper-that-dropped-bfd.md).

**Weaker, because the product promises or has less.**

- After lost writes no target is held, so only a route that names its tenant is kept from a stranger. Other vendors' PEs name none.
- A stolen key's packet under another label reaches the core, and is refused only by a sandbox.
- A recovery needs every controller to answer, and the audit's operator waits for its restore.
- No test has a site's format rise or fall, as there is only one.

The parsers of the lab and of `tests/interop` skip a tenant's mark whatever it says; the audit compares it byte for byte. `scripts/test` gives a test program 1,800 s and not 900, as those now run at idle priority.
