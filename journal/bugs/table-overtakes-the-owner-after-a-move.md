# After a gate's planned move, its table overtook packets that had gone by the owner

Bug VP4. Fixed. Effect: drain.

**Found by** a record of packets under route changes: 5 of about 1,470 moves reordered two or three packets of each fast flow, with no overload.

**How it showed.** A capture at the switch had all of them going straight to the new gate. Those of its first milliseconds left after 2 to 4 ms, and later ones at once.

**Cause.** A new gate uses its table only once that has all that the peers have heard. In 38 of 577 starts it lacked the last change for 1 to 7 ms, and sent packets to the owner meanwhile.
Each of the three reorderings that were logged was such a start. The first guesses were the kernel's takeover and a late lease.

**Fix.** A gate that has been handed a customer holds its data for the table, for as long as it would for the announcements: 10 ms.

**Test.** `TablePath.ANewGateWaitsAMomentForItsTablesLastChangeSoAsNotToOvertakeTheOwner`. With the first version of the fix, 475 moves reordered nothing; before it, one run of three had been clean too.

**Tried.** The first version also held what a gate was relaying after its next move, and five tests behind a flooding switch then had duplicates.

**Cost.** In such a move packets wait for the table, and not for the owner. If it takes over 10 ms they can still be reordered.
