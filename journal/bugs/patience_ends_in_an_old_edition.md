# A node that has waited long enough goes on with an old edition

**Found by.** An independent tester who checked a record of clients' requests, by reading the code.

**How it showed.** In the simulator, a returning mirror that has heard of a newer edition, whose publisher is offline, serves a
collection which that edition has withdrawn. And a reader whose line fails just after one ring relay has answered takes that
answer as enough 25 s later, although the relay may have missed an edition.

**Cause.** Both waits are bounded, so that a source which never returns cannot stop a mirror or an update for good. The reader's
also runs during its own outage.

**Fix.** [Silence is no answer](../silence-is-no-answer.md). A mirror serves nothing while it lacks an edition that did more than add,
and a reader counts only the time in which other relays answer.

**Test.** `tests/client/test_outages.py` and `tests/client/test_dark_mirrors.py`.

**Cost.** A publisher that vanishes just after a takedown darkens its mirrors, until their operators name the edition to serve.

**Failed attempts.** That entry has them.
