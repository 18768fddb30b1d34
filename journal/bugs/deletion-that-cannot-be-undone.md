# A deletion could not be undone just after a partner had left

Bug Z38. Fixed. Effect: recovery.

**Found by** a tester.

**How it showed.** One of two customers that shared a route target was deleted, and the other stopped naming it. Then that one was deleted too, by mistake. For 120 s neither `perch rollback`
nor the end of a trial could bring it back.

**Cause.** A rollback of the latest revision may take back the customer's own targets, but those were looked up by its id. One that comes back has a new id.

**Fix.** A customer that the very next revision brings back is known by its name. It is stored, and starts, in spite of what others had given up while it still ran. What they give up from then on holds it back as before.

**Test.** `tests/controller/shared_targets_test.cc`: `SoIsItForACustomerThatWasDeleted`.

**Cost.** None known.
