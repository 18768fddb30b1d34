# A gate and one host crash, even only the shadow, and the customer is down until somebody fences them

Bug Q2, L6. Open.

**How it showed.** It was still down after 124 s, with owner, standby and controllers all well, and nothing was withdrawn until the peers'
timers ran out.

**Cause.** The standby needs the consent of every host, and a refused connection is no proof.

**Tried.** No fix has been tried yet.

**Test.** Expected to fail: `tests/interop/test_brief_promises.py`:
`test_a_customer_is_served_again_after_its_gate_and_one_host_have_crashed`.

**Until it is fixed.** Configure the power-status hook, or run the `perch fence` that the status gives.
