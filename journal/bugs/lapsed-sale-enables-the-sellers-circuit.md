# A lapsed sale switched the seller's disabled circuit on

Bug QI8. Fixed. Effect: isolation.

**Found by** an independent tester.

**How it showed.** A bank's circuit was disabled, and the customer was sold on trial. The buyer's `perch enable` outlasted the lapse, so the buyer's router joined the bank's VPN: 40 of 40 packets reached its head office.

**Cause.** `keep_switch()` copied `shutdown` to the former customer of that name, and to a circuit of that name on any VNI.

**Fix.** A switch passes only to a customer with the same identity. An enable passes only to the same VNI, for a neighbour too. A disable still follows the circuit's name.
The test also showed that a buyer could not be disabled while it waited for the seller's VNI. A switch takes nothing, so it is no longer checked against the holds.

**Cost.** A buyer's `perch disable` does not shut the seller's circuit.

**Test.** `SwitchedOnTrial` in `tests/controller/whole_config_test.cc`.
