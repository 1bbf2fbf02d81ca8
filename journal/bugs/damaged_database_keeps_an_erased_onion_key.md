# A relay's damaged database kept an onion key that had been erased

**Found by.** An independent tester of the operator's tools.

**How it showed.** One bit of `relay.db` rotted. Twelve days later the relay had erased its first onion key, but
`relay.db.damaged-1` still held it. That breaks P72, although the threat model admitted it.

**Cause.** A damaged database is set aside, and nothing ever removed it.

**Fix.** Whenever the onion keys are saved, the damaged copies of that database are first overwritten and deleted. Every
erasure of a key is such a save, so this also covers copies that an earlier release left. If a copy cannot be deleted,
the relay warns.

**Test.** `test_a_damaged_database_does_not_keep_an_erased_onion_key`.

**Cost.** A relay's operator has only until then to examine the damaged file. Its intact entries are kept, as before.
