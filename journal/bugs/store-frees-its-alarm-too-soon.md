# A controller could crash as it stopped

Bug G623. Fixed. Effect: status.

**Found by** a run of the tests, in which `daemon_test` had a segmentation fault.

**How it showed.** Once, in gRPC's completion queue, as a test ended its `EtcdStore`. By reading, a controller that is stopped runs the same code.

**Cause.** The store destroyed its `grpc::Alarm` before its queue had drained. gRPC 1.51 may still deliver an alarm that is going off at that moment.

**Fix.** The store cancels the alarm, and destroys it after the queue.

**Test.** None in the repository, as the store's timer gives the race one short chance in 100 ms. A small program that ends an alarm around its deadline crashed at the same instruction in four runs of four,
and not in 31,000 tries with the new order.

**Cost.** None.
