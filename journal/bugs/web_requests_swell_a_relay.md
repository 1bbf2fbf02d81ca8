# Web requests swelled a relay

**Found by.** The independent review of a58953ad.

**How it showed.** Each HTTPS request left about 25 kB behind. An independent tester's `pinned_streams_make_a_relay_shed_load`
pinned other streams' unsent pongs that way, and took a relay to 210 MiB.

**Cause.** A refused request keeps its error, whose traceback refers to the request and to every caller's variables. A relay runs
no full collections.

**Fix.** The refused request is emptied, which breaks the cycle.

**Test.** `test_a_web_request_leaves_nothing_for_the_collector` in `tests/runtime/test_streams.py`.

**Cost.** None.

**Failed attempts.** None.
