# A mirror with `--disk` waited minutes to choose, and did not say why

**Found by.** The independent check of the promises, and two testers of the fixes to mirrors.

**How it showed.** On a network of 16 relays with faults, a mirror three times took about 200 s to say `mirrored` of a new edition, with no
`waiting` event. On test networks, mirrors also took 75 s or more to fetch a collection after another holder had been killed.

**Cause.** A mirror chooses among a new edition's collections after a minute, and waits another minute whenever no ring relay answers its
query. In the record, the delays from `edition` to `holdings` were 62 to 189 s, and nearly all close to multiples of 63 s, which fits that. Why those
queries failed is not known: none of 21 did in the simulator, with 14 relays and 1-5% loss. No promise limits this time, but P18 asks for a reason.

The second delay is by design. A mirror takes a collection that nobody downloads only if both the latest and the average count of seeders are below two.
In the simulator, the killed holder was counted for 90 s, and the average then took 16 periods to fall, so the fetch came after 336 s. With the real
period of four hours, that is nearly three days, which keeps a seeder that is away overnight from setting every mirror to work.

**Fix.** A mirror that has yet to choose reports each unanswered query as a wait. Its timing is unchanged.

**Test.** `test_a_mirror_says_that_the_ring_has_not_counted_the_seeders`.

**Cost.** None.

**Failed attempts.** None.
