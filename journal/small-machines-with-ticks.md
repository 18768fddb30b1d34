# A site on small machines, with ticks and borders

Topic: runs. `site-small-machines` on 85 one-core machines, once hosts run by ticks and nodes wake once in a beat.

**The question.** Is a site under half busy when each datagram is dear, and does it then ride out stolen time? [The last runs](small-machines-with-tables-at-the-gate.md) had the median machine 73 to 81% busy.
One machine cannot say: a datagram costs 2 µs there, and over 25 between these. The scenario needs 85 machines, and fewer would not have its mesh of 27 I/O nodes and 34 hosts.
It is also the first run in which a border has one small core, shared with its network.
