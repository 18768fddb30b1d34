# The page drew a false spike, and misdated faults

Bug WX1, WX2. Fixed. Effect: status.

**Found by** a test of the page in a browser.

| seen | cause | fix |
| --- | --- | --- |
| 515 Mbit/s for 4, when a circuit was enabled | Its whole count came back into the sum in one step. | A change of the circuits in the sum leaves a gap. |
| faults 12 s apart under one time | An incident has one date. | A later cause says how much later it came, in `perch incidents` too. It is part of the text, so nothing new is stored. |
| borders counted as customers | An incident lists both. | They are named apart. |
| a border with 230 packets/s in its row and 0 on its page | The page drew what it forwards, on circuits that it does not have. | It draws the core. |

Also: a peer's history opened above the window, two searches heeded letter case, a disabled peer had no reason, a long word pushed the buttons away, and an address without a name asked for "undefined".

**Test.** `tests/web/test_page_misleads.py` and `tests/web/test_page_of_an_incident.py`.
