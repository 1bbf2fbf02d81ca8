# A seeder of one file cleared "at risk"

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `partial_seeder_counts_as_a_copy`, the owner of the only whole copy was told that the collection
was not at risk.

**Cause.** The count came from the ring relays, which count descriptors but cannot read whether a seeder has everything.

**Fix.** If the relays count more than one seeder of a collection that the daemon seeds, it reads their descriptors, and
counts those that say they are complete. A seeder that loses a piece now withdraws that claim.

**Test.** In `tests/client/test_destinations.py`: `test_only_a_seeder_of_everything_counts_as_another_copy`.

**Cost.** Each such count makes one lookup on the seeding side, which is not marked as a download. Collections are
counted one after another, for at most 10 s each. The protocol is unchanged.

**Gaps in that fix.** A daemon that had downloaded a collection and then restarted counted itself twice, because the descriptor
from before the restart had another key. It therefore said that the only copy was not at risk. A lone partial seeder also
counted itself as complete. A home now leaves its own descriptors out, and counts its whole copies directly
(`test_a_seeder_that_restarts_does_not_count_itself_twice`, `test_a_partial_copy_does_not_count_itself`).

## Another home's restarts counted as more copies

**How it showed.** The only whole copy's machine rebooted three times. A reader who seeded one of its files was then told that
the collection had four seeders, and was not at risk.

**Cause.** Descriptors were counted by key. A seeder has new keys at each start, and after a reboot its old descriptors stay
until they expire.

**Fix.** A complete descriptor has an owner tag in the four bytes that were reserved, and seeders are counted by tag. The tag is
the start of the key that e2e0ed49 used for that home and collection, so an upgrade from that release also counts once.

**Test.** `test_another_homes_restarts_do_not_count_as_more_copies`, and the test of tags in
`tests/rendezvous/test_descriptors.py`.

**Cost.** The descriptor has no spare bytes left. Whoever has the link can recognise a complete seeder after a restart, as they
could by its key in e2e0ed49. Clones of one home count as one copy. Earlier releases ignore the tag, and still count by key. A
seeder counts twice until its old descriptor expires if it loses its home, changes between hidden and public, or is upgraded from
be7f61bf. A seeder that has stopped also counts until then.

**Failed attempts.** None. Probing each seeder was rejected unbuilt. A connection would have both its ends on the seeding side,
and an introduction point vouches for a crashed seeder until its circuit times out.

**A gap in that fix.** A home's second copy of a collection, such as a mirror's beside a partial download, had a tag of its own.
When a reboot made it the first copy, it counted under both tags. All of a home's copies now have one tag
(`test_a_copy_that_changes_its_key_slot_counts_once`). Others therefore count two whole copies in one home as one, and can tell
that they have the same seeder.

## A catalogue's counts

**How it showed.** After its only seeder had rebooted three times, a collection in a catalogue showed four seeders.

**Cause.** That count comes from the ring relays alone, which counted slots, and cannot read the tags.

**Fix.** The last four bytes of a claim depend only on the home, the topic and the relay, and a relay counts the different ones.
They are the last bytes of the claim that e2e0ed49 used, so an upgrade from that release counts once too. The other twelve still
give each copy its own slot.

**Test.** `test_restarts_do_not_raise_the_count_in_a_catalogue`, and
`test_a_partial_copys_restarts_do_not_hide_a_whole_copy_from_the_count`, since there can now be more descriptors than seeders.

**Cost.** For a day, a ring relay can tell which of a topic's slots have the same home, as it could in e2e0ed49. That now includes
partial copies. The count for "at risk" takes its full 10 s for a collection that has a partial seeder. No message changed, and relays of
earlier releases still count slots.

**Failed attempts.** We tried reading the descriptors of each collection with a count above one. In the
simulator, 20 collections then showed 1 seeder each instead of 4, but the count took 24 s instead of 3 s. At that rate, 10,000
collections would cost each subscriber nearly three hours of lookups for a count that lasts one hour, so it was undone. Keeping a
seeder's ring slots across reboots was the first design, and let [clones hide each other](twin_home_hides_the_seeder.md).

## A seeder that had stopped counted for hours

**Found by.** The independent review of a58953ad, from this entry.

**Cause.** A large archive's descriptors last up to four hours. A small seeder's last 90 s, so the first tests passed without
any fix.

**Fix.** A descriptor counts only if one of its introduction points still has a circuit to the seeder, which ends within 90 s
of a crash (`client/tasks/seeder_counts.py`). The probe is an introduction of random bytes, so no connection is made. A
seeder that notices a lost file also stops announcing a whole copy.

**Test.** `test_another_seeder_counts_once_and_only_while_it_offers_everything` in `tests/client/test_counting_copies.py`.

**Cost.** One circuit and 2 s for each set of introduction circuits in a count, and 12 s for a dead one. A seeder has at most
eight sets.

**Gaps in that fix.** A seeder that removes one collection keeps the circuits that it shares with others, so the probe vouched for it.
We first had it replace that descriptor with one that claimed no whole copy, for four circuits. That missed a collection which had gone
while its seeder was stopped, since the home keeps only a hash of what it announced.

## A copy counts only if its seeder answers for it

**Cause.** Each fix above took something else as proof of a copy: a slot, a descriptor, and then an open circuit.

**Fix.** The probe is now a roll call that names the collection (`rendezvous/roll_call.py`). The seeder answers through the introduction
point, and only while it offers every piece. The last descriptors were deleted, since silence does their work.

**Test.** In `tests/client/test_counting_copies.py`: `test_nor_does_it_count_for_one_that_has_gone_while_it_was_stopped`, and for the
other direction `test_it_counts_for_those_that_it_still_has_after_a_restart`.

**Cost.** One circuit for each other seeder of each collection, where a set of introduction circuits used to cost one, and one cell from
the seeder. The count goes on as soon as all have answered. A seeder that listens but lacks the collection costs 12 s, and a dead set is
asked about once. A seeder of an earlier release, or one whose introduction points are all that old, does not count. These costs are
worked out from the code, and were not measured on a large archive.

**Rejected unbuilt.** A connection would let a stranger's descriptor make a hidden seeder dial. A probe that makes the seeder announce again
would cost every large archive four circuits for each collection, for each count. Saving the links, to withdraw them after a restart, would
leave a list of removed collections in the home, and would have to guess when a slow disk's collection has gone.
