# The page did not mention a newer edition whose date was earlier

**Found by.** The storm over whole machines, on seed 40035, and then the developer who traced that run.

**How it showed.** A publisher signed an edition while its clock was a year ahead, and later rekeyed and published with a right clock. The `edition` that
readers were shown fell from 1830769187 to 1799233270, and two of [the storm's checks](../storm-over-machines.md#mistakes-in-the-checks) failed.
The readers were right to move. But until the new edition had arrived, the page would not have said that there was one.

**Cause.** Readers order editions by their versions, in which the key's generation comes before the date. `edition` and `newest_edition` are only the
date. No document said that they rise, or that they need not, and the page compared them as if they did.

**Fix.** The page shows its notice whenever the two differ, since the newest known edition is never older than the one that is held.
[What scripts may rely on](../../docs/commands.md#events) now says what the fields are.

The date was left free to fall. A new key that carried the old date on would inherit whatever date a thief had signed, and `rekey` is the only way to correct a
wrong one. Nor can a new computer always learn the old date. Reporting the whole version as `edition` would break every script that shows a rekeyed
catalogue's date. Neither was built.

**Test.** `test_a_newer_edition_is_awaited_although_its_date_is_earlier`. `test_editions_are_ordered_by_their_keys_and_then_by_their_dates` tests the checks.

**Cost.** None.

**Failed attempts.** None.
