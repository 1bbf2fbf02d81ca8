# One flipped bit made a relay somebody else

**Found by.** The independent review of e2e0ed49.

**How it showed.** After a bit flipped in `relay.key`, the relay started without a word under a new identity, and lost
its rating and its users.

**Cause.** Any 32 bytes are a valid key, and the file had no checksum.

**Fix.** The relay keeps a checksum in `relay.key.sum`, and refuses a key that does not match it, with advice. Rot in
the checksum itself is recognised and repaired. An older home gets its checksum at the next start.

**Test.** `tests/operator/test_identity.py`.

**Cost.** One more file in the home, which earlier releases ignore. An operator who replaces the key on purpose must
delete it, as the refusal says.

**Failed attempts.** None.
