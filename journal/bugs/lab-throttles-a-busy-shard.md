# The lab's card gave a busy shard only its equal part of each batch

Bug PK1. Fixed. Effect: tests.

**Found by** a profile of `full-site-plain`, in which some queues' cores were idle at times while their rings overflowed.

**How it showed.** With 12 shards, one customer's 300,000 packets/s lost half at the lab's own rings, through a gate that had time to spare.

**Cause.** A batch has 512 places. Each shard in turn got an equal part of those that were left, so the first got 42 even if the others had nothing. The queue then slept. That held the first shard to 170,000 packets/s,
and to less if the queue had to wait for its core. The busiest customer of `full-site-plain` sends 320,000.

**Fix.** Shards with the fewest packets go first, and what they leave goes to the others. A queue does not sleep after a full batch. The same run then lost none of 1.24 million packets.

**Test.** `test_one_busy_shard_among_many_fills_the_cards_batches` in `tests/scenarios/test_xdp_port.py`.
