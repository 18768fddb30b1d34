# A disk whose forced start was cut short resumed as a cluster of one

Bug Z49. Fixed. Effect: config.

**Found by** a tester.

**How it showed.** A sole survivor that lagged crashed within its forced start. Another disk turned out to be sound, so
the operator deleted the mark and started all three. The first voted alone, and the sound disk was erased. An
acknowledged revision was lost, no era began, and its number was acknowledged again. Also, a mark that was deleted and
made again while its controller waited was ignored until a restart.

**Cause.** The forced start rewrites the log as a cluster of one voter. That it had begun was kept only in memory.

**Fix.** `record.json` says `forcing` from before the log is touched until the loss of history is written. With a mark
such a disk forces again. Without one it joins afresh if the others have a quorum, and otherwise waits and says why.
The mark is read at each try to start, so one that is made while the controller waits counts too.

**Test.** The mark [has since been removed](../one-way-to-recover.md).
`tests/daemon/standing_test.cc`: `ADiskThatAnEarlierReleaseWasForcingIntoAClusterOfOneDoesNotResume`.

**Cost.** A new field in `record.json`, which older releases ignore. An operator who gives up a forced start that has
begun, even one that failed at once, must empty that disk and mark the sound one, unless the others have a quorum.
