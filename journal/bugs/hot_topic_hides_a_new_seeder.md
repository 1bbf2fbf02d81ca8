# A topic that was called hot hid a new seeder from a slow download

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A download that is held by slow seeders keeps only one lookup circuit. In the simulator, a ring relay
that falsely called the topic hot kept such a lookup from finding a new seeder within 55 s, on three seeds of three. When
all four replicas called it hot, and three seeders had come earlier, the new one took five minutes or more.

**Cause.** One relay's word sent the lookup to the overflow replicas, with a pause of 40 to 120 s before each visit. At
those replicas, a download that had seeders read only the first page, which holds the three oldest descriptors.

**Fix.** A topic counts as hot only once two relays have said so, and a lone circuit asks a second relay at once. A slow
download pauses no longer at a hot topic than at any other, and reads all the pages of an overflow replica. Of 36 new
seeders in those scenes, each was then found within 46 s. The lone circuit also never visits one relay twice in a row, so a
relay that withholds a descriptor costs it one visit at a time.

**Test.** `test_ring_relays_that_call_a_topic_hot_do_not_stall_a_congested_lookup` in
`tests/rendezvous/test_hostile_relays.py`.

**Cost.** A congested download of a hot topic makes a visit every 30 s, where it was 80 s, and reads up to 16 more cells on each.

## Seeders that had finished downloading

**How it showed.** In a network of 32 relays whose four replicas called the topic hot, a slow download took more than
120 s to find such a seeder on five seeds of seven, and up to 274 s.

**Cause.** A hidden seeder that did not start with the whole collection announced at only two of the 28 overflow replicas.
That suits a crowd of seeders, but anybody who has the link can make a topic hot with lookups alone.

**Fix.** Every seeder announces at all the overflow replicas, once two of the usual replicas say that the topic has room.
Eight seeds then took at most 37 s.

**Test.** `test_a_topic_made_hot_does_not_hide_a_seeder_that_has_finished_downloading`.

**Cost.** Up to 64 seeders of a hot topic each announce 0.75 times a second, where it was 0.2.

**Failed attempts.** At first, a seeder did so until two replicas had said that the topic was full. The first receipt always
comes alone, so eight of ten seeders that joined a crowd opened 32 circuits instead of six. The test is
`test_a_seeder_that_joins_a_crowd_never_announces_at_every_overflow_replica`.

## A topic that was both full and hot

**How it showed.** A stranger can also fill the topic, with 64 announcements at each replica every four hours. In a network of
32 relays, a slow download then found only 10 of 24 such seeders within 200 s, and a stalled one 20.

**Cause.** A seeder cannot tell this from a real crowd, so it announces at only two overflow replicas. The download visited
those at random, and did not return to the usual replicas for five minutes.

**Fix.** A slow or stalled download reads the whole of one usual replica on its first visit after every 50 s. An overflow
replica that lists twelve different seeders stands in for that read. All 48 seeders of those scenes were then found within 52 s.

**Test.** `test_a_topic_made_full_and_hot_does_not_hide_a_seeder_that_has_finished_downloading`, and the two tests after it.

**Cost.** Slow downloads of a hot topic with few seeders visit the usual replicas more often. With 40 readers, and the threshold
for a hot topic scaled to make them stand for 2,000, the four replicas had 354 visits in ten minutes instead of 202, and sent 344
further pages instead of 32. With 64 seeders, they had 72 visits instead of 70. No format changed.

## A flood that never stops

**How it showed.** A stranger who goes on announcing evicts such a seeder soon after each of its announcements. At ten fakes a second at each
replica, a slow download found 23 of 24 seeders within 200 s. At 64 a second, it found two of eight within 120 s. A stranger who bid hid it for good.

**Cause.** Only origins and public seeders bid, and announce at every overflow replica.

**Fix.** A whole copy does both in turns of two minutes, at most one in ten minutes (`rendezvous/service/copy_turns.py`). A turn begins when two replicas call the topic
full, and it is hot, or has an alarm, or has refused the copy for long. A copy that readers keep reaching puts its turn off, by a random time of up to ten
minutes, so a real crowd's turns do not coincide.

**Test.** `test_a_flood_that_never_stops_does_not_hide_a_seeder_that_has_finished_downloading`, and the tests of copies in `tests/rendezvous/service/test_bidding.py`.

**Cost.** A false alarm can make each finished seeder of a full topic use one core for a fifth of the time. By calculation, 2,000 finished seeders of a hot topic send each
overflow replica about 9 announcements a second more than the 5 that they did. No format changed.

**Failed attempts.** A hidden seeder that had finished was made to act as an origin. All eight were then found, but they made 958
announcements instead of 301. A real crowd looks the same to a seeder: by calculation, 2,000 that had finished would send each
overflow replica 67 announcements a second, where the slowest relays accept 45 circuits. It was not kept.

Competing only while the copy has no readers was not built, because the stranger has the link, and can be that reader.

**Open.** A stranger can make a copy spend its turn just before a reader comes. In the `siege` of `lab.rigs.floods` the reader then had nothing after 120 s, and by
calculation waits for up to eight minutes, or eighteen if the stranger also reads. The strict expected failure is `test_a_copy_competes_as_soon_as_a_reader_needs_it`.
Fakes that serve 4 kB/s still prevent the alarm, so a copy that they have outbid, like an origin, is listed only once in twenty minutes.
