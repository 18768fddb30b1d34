# A customer whose gate and owner are cut off from the controllers forwards and routes, but is shown as `down`, and so is the site

Bug GT9. Open. Effect: status.

**Found by** an independent test of the gates, GT9.

**How it showed.** With a gate and an owner cut off from the controllers, no packet was lost, but the status said that the site
was down.

**Cause.** `is_served` needs the leader itself to hear one of the two.

**Until it is fixed.** Check the customer's traffic before you act on `down` in a partition.

**Test.** `tests/interop/test_served_customer_is_called_down.py`. No fix has been tried.
