# A clear's message loses its accents, and the page does not say why a circuit was disabled

Bug WB6. Fixed. Effect: status.

**Found by** an independent test of the web page, WB6.

**How it showed.** The message `é 日本` was shown as `?? ??????`. The reason for a disable is not among the customer's circuits.
Also seen: the field takes 240 characters where the limit is 240 bytes, a refused text is lost, a border's peer is sent no text though "the router is told", and descriptions are not shown.

**Cause.** Each byte beyond ASCII is replaced in the session's last error. The table of circuits has no place for the reason.

**Fix.** `legible` (`base/legible.h`) keeps UTF-8 and replaces only what is malformed or could steer a terminal. It takes the place of the functions that each kept only ASCII.
A disabled circuit's row has `why_disabled` from the history, except for a customer's token. The page shows descriptions, counts a message's bytes before it sends it, shows the text again if the request fails, and promises a border's peer no text.

**Test.** `tests/web/test_page_misleads.py` and `tests/base/legible_test.cc`.

**Cost.** A customer's view reads its config every 10 s.
