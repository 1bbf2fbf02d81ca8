# Python's `search` failed on None or a number

**Found by.** The independent review of a58953ad.

**How it showed.** `search(creator=None)` and `search(decade=1890)` raised AttributeError. `--decade 1890` silently found
nothing.

**Cause.** Filters were taken to be text, and decades are indexed as `1890s`.

**Fix.** None sets no filter, and a decade may lack its `s` in every interface.

**Test.** `test_a_program_publishes_and_another_searches_chooses_and_follows_a_correction` in `tests/cli/test_citing.py`.

**Cost.** None.

**Failed attempts.** None.
