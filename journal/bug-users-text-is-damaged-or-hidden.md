# A clear's message loses its accents, and the page does not say why a circuit was disabled

Bug WB6. Open. Effect: status.

**Found by** an independent test of the web page, WB6.

**How it showed.** The message `é 日本` was shown as `?? ??????`. The reason for a disable is not among the customer's circuits.
Also seen, with no test: the field takes 240 characters where the limit is 240 bytes, a refused text is lost, a border's peer is sent no text though "the router is told", and descriptions are not shown.

**Cause.** Each byte beyond ASCII is replaced in the session's last error. The table of circuits has no place for the reason.

**Until it is fixed.** Write messages in ASCII, and look for a disable's reason in `perch history`.

**Test.** `tests/web/test_page_misleads.py`. No fix has been tried.
