# A hidden publisher showed itself to its readers' guards

**Found by.** An independent tester of the network's core.

**How it showed.** After `files OWN_LINK` or `catalogue update` in a home that only published, one relay had heard from both
the publisher and its reader.

**Cause.** Both looked the home's own links up on the downloading side. Every short request also chose guards on that side
before it began.

**Fix.** `library/own_links.py` recognises what the home gave out anonymously. Its files are listed from the home's record,
and updates leave its catalogue out, and say so. A short request turns to the downloading side only once it needs to. `get`,
`ping`, `catalogue subscribe` and Python's `open` still do what they are told, and expose a seeder as any download does.

**Test.** `tests/client/test_own_links.py`.

**Cost.** A hidden publisher's former computer has to subscribe once to follow the new one.

**Failed attempts.** None.
