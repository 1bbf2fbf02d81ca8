# Damage to a database's first page cost a node its guards and onion keys

**Found by.** A developer, by reading (K4).

**How it showed.** With the first 16 bytes of `user.db` or `relay.db` zeroed, no entry was read, so a user drew new guards.

**Cause.** SQLite reaches every row through the schema on that page, and nothing had a second copy.

**Fix.** A damaged file is also read in memory with a new first page, and each row's checksum decides whether it counts. Guards
and lanes have a second copy in reserved room (`runtime/guard_reserve.py`). Onion keys get none, since each copy would have to be
erased too, and a relay that loses them only waits for the next list.

**Test.** `test_damage_to_the_first_page_of_a_database_costs_no_entry` in `tests/runtime/test_reserve.py`, and
`test_guards_and_lanes_outlast_the_loss_of_the_whole_database` in `tests/runtime/test_saved_guards.py`.

**Cost.** Two files of 32 kB, and one more synced write whenever guards or lanes change.

**Failed attempts.** None.
