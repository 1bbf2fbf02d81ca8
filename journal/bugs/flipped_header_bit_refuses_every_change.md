# One bit in the library's header refused every change for good

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `flipped_header_bit_refuses_every_change`, no file could be excluded and no share removed, and the
error blamed a full disk.

**Cause.** SQLite opens a file whose write version it does not know as read-only, and says so only at the first write.
By then the transaction was past the point at which damage is salvaged.

**Fix.** A transaction begins with a write that changes nothing, so the damage is found and salvaged first.

**Test.** `test_no_flipped_bit_in_the_header_blocks_an_exclusion` in `tests/library/test_damage.py`.

**Cost.** None.

**Failed attempts.** None.
