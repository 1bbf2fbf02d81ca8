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

**Test.** `test_downloads_that_a_crowd_has_slowed_do_not_go_ahead_of_a_quiet_circuit` and the three tests after it, in
`tests/link/test_quiet.py`.

**Cost.** A circuit that falls quiet after a download, a long burst or a stall of over ten seconds still goes ahead of the busy ones, but from then on it
waits with the slowed downloads. Whoever has a seeder's link can do that to its introduction circuits. Circuits that are kept quiet on purpose are not affected, so [an attacker with enough of
them](../../docs/threat-model.md) still delays the others. Neither formats nor the protocol changed.

**Open.** Circuits that have never sent that much still rank first. If the crowd in that test has sent bursts of only four
cells, the quiet circuit waits up to 9 s. That case is an expected failure. The last attempt below made it pass.

**Failed attempts.** Letting quiet cells within their fair share take eight ninths of the uplink left the same delays,
because the slowed downloads were at their fair share or above it. Remembering a busy spell for only two minutes
put the delays off for that long, because such slow downloads seldom probe enough to become busy again. Forgetting
after a minute without a probe did the same: 147 of 1,373 echoes were late at 5.5 Mbit/s.

Demoting every circuit that had ever been busy left only 15 ms at 5 Mbit/s. But four cells that a stall had bunched then
demoted a quiet circuit for life. After one burst, such circuits gained 650 ms (p99) at 6 Mbit/s, and 7 s at 5.
