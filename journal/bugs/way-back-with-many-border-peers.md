# With over 128 `borders.peers`, the way back to 0.2.1 stopped half way

Bug QO13. Fixed. Effect: drain.

**Found by** an independent tester, at 2e35e728.

**How it showed.** `perch patch --to` took two hosts back, and failed at the third with "the sandbox's config is malformed".

**Cause.** 0.3.0 raised the limit to 512 without a new format, and the patch went by the format.

**Fix.** `--to` counts the peers, and refuses before it drains anything. To ask for format 6 instead would not reach the sites that 0.3.0 has stored at format 5.

**Test.** `tests/cli/test_patch_windows.py`, `test_no_way_back_begins_to_a_release_that_takes_fewer_border_peers`.

**Cost.** A way back without `--to` is not checked.
