# Restarted ring relays passed off an old edition as the newest

**Found by.** An independent tester of the network's core.

**How it showed.** All relays restarted in turn, and a mirror that had missed an edition returned with them. For half a minute it
said `mirrored`, and a new reader's `catalogue subscribe` called its edition the newest, although the publisher was online.

**Cause.** A ring relay forgets its short-lived slots at a restart, and answered at once as though it had them all. Publishers
announce again only every 22 to 38 s.

**Fix.** For 45 s after a restart, a relay's pages say that it is refilling. Downloads use them as before. A subscriber, a mirror
and a publisher draw no conclusion until one relay has answered without that flag.

**Test.** `tests/client/test_restarted_ring.py`.

**Cost.** A page gains an optional last byte, which release 0.2.0 ignores and never sends. If all the relays that a lookup asks
have just restarted, subscribing or publishing takes up to a minute longer: `mirrored` came after 54 s in the test, where the
false one came after 5. While all four replicas are down, a reserve that the publisher has yet to reach still counts as whole.

**Failed attempts.** Saving every slot was rejected unbuilt. It would rewrite each relay's store every ten seconds, and still lose
an edition that was signed just before a crash.
