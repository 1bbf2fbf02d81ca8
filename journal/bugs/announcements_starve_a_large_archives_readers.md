# A large archive said `published`, and then delivered nothing while it announced

**Found by.** The independent review of a58953ad.

**How it showed.** With 1,000 collections and a limit of 2 Mbit/s, a reader waited three minutes for 1 MB. A line that is really that slow did the same.

**Cause.** The announcer kept the uplink full. Each announcement is a new circuit, whose first eight cells go ahead of every busy circuit, and it sends no more
than those. So the fair queue's virtual time stood still, and a reader's circuit got no turn after its own first cells.

**Fix.** An announcement starts only if it fits into a quarter of the uplink's rate, or if nothing at all waits for the uplink (`rendezvous/service/uplink_share.py`).
In the script, the reader had its file 23 s after `published`.

**Test.** `test_a_reader_is_served_while_a_large_archive_announces`, behind a limit and behind a slow line. `test_announcements_use_an_uplink_that_nobody_else_wants` bounds the cost.

**Cost.** While readers fill the uplink, announcing takes up to four times as long. At 2 Mbit/s, a quarter renews about 6,500 collections on time, by calculation, and keeps
three times as many from expiring. A catalogue's own descriptors have a separate share, so its followers do not wait for that.

**Rejected without being built.** A quarter at all times would slow every idle archive fourfold, and a node without a limit would never fill its line, and so never learn its rate.
A low weight in the fair queue would make started announcements wait, time out and be sent again.
