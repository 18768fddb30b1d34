# A folder of files that `perch get` had just printed was refused as out of date

Bug QO6. Fixed. Effect: status.

**Found by** an independent tester, at 2e35e728.

**How it showed.** "bolt was changed in revision 2 by admin, and this is based on revision 1", though bolt's file said `based_on: 2`.

**Cause.** Each file has its customer's last revision, and the joined document took the earliest.

**Fix.** `perch` asks what the files would change, and judges each of those by its own `based_on`. If all are up to date, the document is based on the revision that was the latest before it asked, so the site still refuses what is changed meanwhile. Otherwise it keeps the revision of the file that is out of date, and the site refuses it.

**Test.** `tests/cli/test_files_of_several_revisions.py`.

**Cost.** A dry run and two reads, if the files' revisions differ. A prune that deletes a customer is still judged by the earliest, since no file says when that customer was seen. If one file is out of date, the refusal may name another's customer.
