# A customer that came to an overloaded gate could stay diverted with a stranger that floods

Bug B30. Fixed. Effect: overload.

**Found by** a developer.

**How it showed.** By reading, while [B21](light-customer-loses-beside-a-flood.md) was traced. A trace there showed a stranger's MAC diverted with the flood; the loss itself is shown only by the test.

**Cause.** All frames that are nobody's at an I/O node count as one sender. If that floods, each of its sampled marks is diverted, such as the VNI of another node's customer whose broadcast came by.
The diversion ended only when the strangers sent little. So if the node was then given that customer, its data stayed in the excess queue for as long as the flood.

**Fix.** A stranger's mark stays diverted only while it is still sampled as a stranger's.

**Test.** `tests/runtime/overload_test.cc`: `HeavySenders.DoNotIncludeAStrangerThatHasBecomeALightCustomer`.

**Cost.** None known. The diversion ends at the next review, within a second if the node reads 1,000 datagrams a second of the excess.
