# A node that has waited long enough goes on with an old edition

**Found by.** An independent tester who checked a record of clients' requests, by reading the code.

**How it showed.** In the simulator, a returning mirror that has heard of a newer edition, whose publisher is offline, serves a
collection which that edition has withdrawn. And a reader whose line fails just after one ring relay has answered takes that
answer as enough 25 s later, although the relay may have missed an edition.

**Cause.** Both waits are bounded, so that a source which never returns cannot stop a mirror or an update for good. The reader's
also runs during its own outage.

**Fix.** None. A mirror that served nothing until the edition arrived would fail just when the publisher is gone, which is what it
is for. The pointer would have to say whether its edition withdraws anything. The reader could count only the time in which other
relays answer.

**Test.** The two expected failures in `tests/client/test_outages.py`.

**Cost.** None.

**Failed attempts.** None was built.
