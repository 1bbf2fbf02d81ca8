# A mirror deleted its copy because a passing stranger had one

**Found by.** The author of the mirror, who [recorded it as a limit](../mirrors.md#deleting). It is K3 of the known bugs.

**How it showed.** The publisher was gone, and a reader still seeded the collection. A mirror with `--disk` needed the room, fetched every
piece from the reader, and deleted its copy. Once the reader left, no copy remained. Faked demand lets a stranger choose which collection
goes.

**Cause.** Serving every piece proves that a copy exists now, and not that anybody means to keep it.

**Fix.** Only the catalogue's publisher is a witness. The mirror asks for a voucher in its hello. The publisher answers in its greeting,
with the catalogue's signature of the collection and of that seeder's key. The mirror drops every other seeder at its greeting, and fetches
every piece from the publisher. A deletion that does not happen no longer uses up the daily allowance. Otherwise one copy that the publisher
has dropped would hold up all other deletions. A mirror still knows nothing of another home that shares from its folder, but the publisher
then has the files.

**Test.** `tests/client/test_vouching.py`, and `test_a_stranger_with_a_whole_copy_is_no_witness` and those after it in
`tests/archive/test_last_copy.py`.

**Cost.** The protocol gains a flag, which earlier nodes ignore. A mirror deletes nothing while its publisher is away or has not upgraded,
even if its limit is lowered. It keeps a dropped collection until its operator deletes the folder. Anybody with the catalogue can tell which
seeder is the publisher. A follower already could: the first seeder of a new edition keeps its owner tag across restarts, and shares
introduction circuits among its collections.

**Failed attempts.** None was built. These were rejected by reasoning. Two proofs some days apart only make an attacker wait. A signed
heartbeat beside any seeder's proof would not single out a seeder, but a publisher whose file has rotted would still sign it. A voucher on
the ring would double a large archive's announcements. Never deleting would end the following of demand.
