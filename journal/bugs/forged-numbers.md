# One report with a host's key used up the customer ids or the eras, or freed a VNI

Bug S13, X5. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** A host named customer 8,388,607. No customer could be created after that, and `perch restore` refused
every later backup. The same key could jump to the last era, or end a VNI's wait by calling its gate gone (both are
parts of M2).

**Cause.** Any number that a node named was stored, and one node's word that another was gone counted as proof.

**Fix.** A machine's word begins one era, at most 8 eras and 100,000 ids ahead. That is stored, and it is not believed
again until the operator begins an era. If the nodes really are further ahead, the next of them says so. Ids never pass
the last that a backup may hold. A VNI, an era's wait and `perch delete node` take only a fence, or a successor that the
leader has heard itself.

**Test.** `tests/controller/forged_numbers_test.cc`, all cases; `tests/security/test_bystander_host.py`:
`test_a_bystanders_report_does_not_use_up_the_customer_ids`

**Cost.** A VNI whose gate has restarted waits until the leader hears the successor. A stolen key can still begin one
needless era, and name four I/O nodes for it to wait for. No customer is repaired until those are fenced. To take no
names from the machine that showed the loss would give two owners if the loss is real and only that machine knows them.
