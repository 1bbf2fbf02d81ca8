# Trying one's own invitation showed a hidden publisher

**Found by.** Independent testers of the core and the clients.

**How it showed.** `join`, or its own catalogue's link in the page, made it contact guards on the downloading side.

**Cause.** A daemon's `subscribe` looked up even the home's own edition.

**Fix.** It no longer does, and nor does `join`.

**Test.** The case `subscribe` in `tests/client/test_own_links.py`.

**Cost.** None.

**Failed attempts.** None.
