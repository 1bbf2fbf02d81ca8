# A reader whose own line had just returned blamed its guards

**Found by.** The independent review of a58953ad, as a lead.

**How it showed.** It said that its connection worked but its entry relays did not, after one of four simulated cuts. In storms,
the review also saw honest guards called "overloaded, or trying to steer your paths".

**Cause.** A spare or a directory answered before the guards had been asked again. The other warning was kept for ever.

**Fix.** Guards are blamed only once one has failed a test that began while the line was known to work. The other warning now
ends when the guard recovers. It can still name an honest guard, since a user cannot tell who failed a circuit.

**Test.** `test_a_reader_whose_own_line_returns_does_not_blame_its_guards` in `tests/directory/test_tcp_fallback.py`.

**Cost.** Guards that are really dead are named a few seconds later.

**Failed attempts.** None.
