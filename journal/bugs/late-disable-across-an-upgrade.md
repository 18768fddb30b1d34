# Across an upgrade, a late disable of a border's peer undid a later enable

Bug AP2. Fixed. Effect: routing.

**Found by** an independent test of the API's clients and the upgrade, AP2.

**How it showed.** One build acknowledged an `enable`. An earlier `disable` then reached a leader of the other, and shut the session.

**Cause.** 0.2.0 files such a request under the border as a customer. This build filed it under the site instead, so neither found the
receipt of the other.

**Fix.** It is filed under both.

**Tests.** `tests/controller/late_request_test.cc`, `tests/interop/test_late_disable_across_an_upgrade.py`.

**Cost.** None.
