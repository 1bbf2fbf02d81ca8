# Downloads that a crowd had slowed took the quiet circuits' priority

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** In the simulator, 400 circuits crossed a relay that had [limited
itself](sim_one_download_fills_a_symmetric_line.md) to 6 Mbit/s. That is the share that 2,000 circuits get at a 50 Mbit/s
relay on a symmetric line. Half a minute later, quiet circuits gained up to 1.6 s, for several seconds at a time, although
no queue stood in any modem.

**Cause.** At a cell and a half a second, most downloads had stopped counting as busy, and many ranked first. Together
they exceeded the half of the uplink that quiet cells may take. A keepalive moves a quiet circuit just behind the first
rank, where its cell starved. Each later cell's turn then sent only the cell before it, so the circuit stayed a second late.

**Fix.** A circuit that has ever sent twelve cells more than 1.2 a second allows, other than while it opened, ranks behind
one that has not. With the relay at 6 or 5.5 Mbit/s, none of 1,400 echoes in three minutes was late. At 5 Mbit/s, the 99th
percentile fell from 90 ms to 28, and is 44 ms if the relay is that slow before the crowd starts.

Circuits that had never sent that much still starved each other once they needed half of the uplink. They may now take four
fifths. At 5 Mbit/s, beside 300 busy circuits, the table gives a quiet circuit's longest wait, and a busy circuit's cells a second.

| circuits of a cell a second | with half | with four fifths |
|---|---|---|
| 230 | 4 ms, 0.84 | 4 ms, 0.84 |
| 300 | 8.4 s, 0.80 | 14 ms, 0.60 |
| 340 | 9.0 s, 0.75 | 124 ms, 0.47 |
| 400 | 8.9 s, 0.66 | 8.1 s, 0.31 |
| 520 | 8.3 s, 0.58 | 8.7 s, 0.31 |

**Test.** `test_downloads_that_a_crowd_has_slowed_do_not_go_ahead_of_a_quiet_circuit` and the three tests after it, and
`test_the_quietest_circuits_cannot_take_more_than_four_fifths_of_the_uplink`, in
`tests/link/test_quiet.py`.

**Cost.** A circuit that falls quiet after a download, a long burst or a stall of over ten seconds still goes ahead of the busy ones, but from then on it
waits with the slowed downloads. Whoever has a seeder's link can do that to its introduction circuits. Circuits that are kept quiet on purpose are not affected, so [an attacker with enough of
them](../../docs/threat-model.md) still delays the others, and can now leave the busy circuits a fifth of the uplink instead of
half. Neither formats nor the protocol changed.

**A later fix.** Quiet circuits that together needed about four fifths of a full uplink, or more, still waited for 8 s. With eight ninths, 450 circuits
did. No scheduler can serve 520, which need more than the whole uplink, so a relay now chooses. Each second, it gives the first ranks to the oldest circuits
whose cells fit in three fifths of its uplink. The others rank as new ones. Beside 340, 400 and 700 such
circuits at 5 Mbit/s, the oldest 280 wait less than 50 ms (`test_the_first_rank_serves_as_many_of_the_oldest_quiet_circuits_as_it_has_room_for`).

That alone left 1.1 to 3.1 s. A turn sends a circuit's earliest cell, so a circuit that had once fallen behind stayed behind. It now gets a further turn
until it has caught up.

Younger circuits still wait. The open test offers 700 cells a second to an uplink of 496, so no scheduler can serve the youngest without failing the oldest. The relay at first also refused new circuits while the rank was full. That was taken out, since it refused 4,060 of the
siege's circuits, whose links were then evicted, and it made steering users off a relay cheaper.

**Failed attempts.** Letting quiet cells within their fair share take eight ninths of the uplink left the same delays,
because the slowed downloads were at their fair share or above it. Remembering a busy spell for only two minutes
put the delays off for that long, because such slow downloads seldom probe enough to become busy again. Forgetting
after a minute without a probe did the same: 147 of 1,373 echoes were late at 5.5 Mbit/s.

Demoting every circuit that had ever been busy left only 15 ms at 5 Mbit/s. But four cells that a stall had bunched then
demoted a quiet circuit for life. After one burst, such circuits gained 650 ms (p99) at 6 Mbit/s, and 7 s at 5.

Counting each of the quietest cells as a quarter of a turn at all times also raised the slowed downloads' share. A full crowd on
symmetric lines then had 1,666 gaps of over 3 s in eight seeds, against 1,545 before and 1,386 now.
