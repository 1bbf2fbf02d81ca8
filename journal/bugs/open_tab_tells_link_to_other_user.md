# An open tab told its link to whoever took the port

**Found by.** The independent review of e2e0ed49.

**How it showed.** After `stop`, a tab that showed a collection went on posting the link to the page's port, where
another account was listening.

**Cause.** Each call was a new HTTP request, and nothing showed the tab who was answering. The link was also in the
addresses of the collection's files, and in the history entry's state, which the next page at that origin can read.

**Fix.** A tab ends with its daemon. It makes all its calls over one WebSocket, which it never reopens
(`daemon/page/tabs.py`). Files' addresses and history entries hold only codes, whose meaning stays in the daemon's memory.

**Test.** `test_a_tab_tells_the_ports_next_holder_nothing_about_what_it_showed`, in Chromium.

**Cost.** Each tab holds a connection, and the 65th tab disconnects the oldest. A reload connects a tab again while its
daemon runs.

**Failed attempts.** None. Stopping at the first failed request was rejected, because a program that takes the port
between two requests would never cause one.
