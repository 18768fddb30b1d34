# After a partition in which a customer lost no packet, `perch incidents` says that it was down

Bug ZD1. Fixed. Effect: status.

**Found by** an independent test of what operators are told, ZD1.

**How it showed.** The controller and a spare host were cut off for 12 s. Every ping was answered, yet the customer `was_down` for 12.4 s, and had a `recovered` event.

**Cause.** The [fix of OP5](bug-incidents-lack-waiting-customers.md) recorded the silence of a gate and an owner as a fact.

**Tried.** Letting the two say afterwards whether they served was argued. Their reports tell neither of a past stall nor of a past cut.

**Fix.** Silence is added to a copy of the incidents for each request. Only a member that is gone or cut off puts an outage on record, which is then dated from when the customer was last served.

**Test.** `Incident.IsNotLeftByAPartitionBeyondWhichTheCustomerWasServed`, and `tests/interop/test_partition_is_recorded_as_an_outage.py`.

**Cost.** If gate and owner both stall or are isolated, and hear each other again before the leader hears either, that outage is listed while it lasts but leaves no record, no `recovered` event and no sample in `perch_outage_seconds`.
