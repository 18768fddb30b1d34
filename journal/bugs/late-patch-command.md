# A patch's claim lapsed while its command could still restart a node

Bug M18. Fixed. Effect: drain.

**Found by** a review from outside, at d166386.

**How it showed.** A patch that is stopped for over 30 s just before or after it starts a command loses its claim. A
second patch can then stop one controller while that command stops another.

**Cause.** The claim lapsed by time alone, and nothing can fence the operator's command.

**Fix.** A patch names the nodes before it starts their commands, which fails if its claim has lapsed. The leader stores
their processes, and the claim's 30 s begin only when those have ended. The end of the process is taken for the
command's work, whatever caused it.

**Test.** `tests/controller/late_request_test.cc`: `DoesNotLapseWhileACommandMayYetRestartANode`;
`tests/interop/test_patch_safety.py`: `test_a_second_patch_stays_out_while_the_command_of_a_frozen_one_has_yet_to_act`.

**Cost.** A patch that dies just then keeps others out until it is resumed or that node is restarted. One more request
for each batch, and one more key in etcd.
