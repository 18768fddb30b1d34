# After a partition in which a customer lost no packet, `perch incidents` says that it was down

Bug ZD1. Fixed. Effect: status.

**Found by** an independent test of what operators are told, ZD1.

**How it showed.** The controller and a spare host were cut off for 12 s. Every ping was answered, yet the customer `was_down` for 12.4 s, and had a `recovered` event.

**Cause.** The [fix of OP5](incidents-lack-waiting-customers.md) recorded the silence of a gate and an owner as a fact.

**Tried.** Letting the two say afterwards whether they served was argued. Their reports tell neither of a past stall nor of a past cut. Recording nothing for silence was built and dropped, as an incident that had been listed then vanished.

**Fix.** Silence is recorded as `lost_protection`, and shown as `is_down` while it lasts. Only a member that is gone or cut off puts an outage on record, which is then dated from when the customer was last served.

**Test.** `Incident.HasNoOutageForAPartitionBeyondWhichTheCustomerWasServed`, and `tests/interop/test_partition_is_recorded_as_an_outage.py`.

**Cost.** If gate and owner both stall or are isolated, and hear each other again before the leader hears either, that outage [stays on record only as lost protection](common-stall-leaves-no-incident.md), with no `recovered` event and no sample in `perch_outage_seconds`.
