# With no token, 2 MB of requests made any node take 900 MB

Bug X4. Fixed. Effect: security.

**Found by** a review from outside, at d166386.

**How it showed.** 250 connections, each with a `Range` header of 8 kB.

**Cause.** httplib matches that header, and the path, with a `std::regex`, which recurses for each character. It also keeps over 100
bytes for each header and argument, however short.

**Fix.** `HttpConnection` reads the head itself, drops `Range`, and refuses more than 100 headers or arguments. A path of over 256
bytes gets 404 before any pattern sees it.

**Test.** `tests/daemon/test_strangers_memory.py`, with each of those four inputs.

**Cost.** None known.
