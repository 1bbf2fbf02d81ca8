# Strangers could hide a relay's queue, deepen its cut, or keep it slow

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** In the simulator, a relay of 20 Mbit/s sent to six other relays, and its line then slowed.

| who lied | the lie | the result |
|---|---|---|
| 3 addresses | There is no queue. | The relay never cut its rate, and every cell waited 250 ms in its modem. |
| 40 addresses | Nine cells in ten are lost. | The relay sent 4.5 Mbit/s on a line of 18. |
| 40 addresses | A queue begins every four seconds. | Thirty seconds after its line had returned to 20 Mbit/s, the relay still sent 9.6. |

Ten addresses could also hide a full downlink. And two listed relays with twelve addresses cut an idle relay that had no
queue at all, before it had asked its three honest neighbours.

**Cause.** Listed relays [had a vote of their own](sim_one_liar_throttles_a_relay.md) only against a cut. Everywhere else
addresses still counted as parties: in denying a queue, in the depth of a cut, and in turning a probe back.

**Fix.** While five listed relays are reporting, a relay ignores the reports of all its other neighbours, in both
directions. Five can outvote one that lies. A queue that fewer than five report is put to three other neighbours first.
Cutting a relay that has three honest neighbours now takes ten listed relays, however many other addresses help.

The five must all have reported within 0.4 s. When any report within two seconds counted, five honest relays that seldom
reported silenced twelve busy users. The modem's queue then exceeded 50 ms for 4 to 12 s after the line had slowed, and
returned at later probes. It now does so once, for 1 to 4 s. When users still counted as much as relays, it took 1 s.

With fewer relays, other neighbours cannot deny a queue that three relays report and none denies, and those three decide
how deep the cut is and when a probe turns back. If only one or two report it, more are asked. Three relays that all see a
full downlink cannot be outvoted either. Before that, 40 addresses cut a relay that heard three or four to 4.8 of 18 Mbit/s.

The test of a hidden queue also showed a relay's own probe queueing for 26 ms, and for 43 ms in another seed. The relay
measured the noise in the delays while reports of its previous queue were still arriving, and so turned back late. It now
measures 0.6 s later. The deepest queue in 24 runs is 17 ms, at the same throughput.

While three relays decided alone, two of the three could deepen a real cut, as an independent tester found. The
relay sent 2.0 of 18 Mbit/s when they claimed heavy loss, and 15.2 when they exaggerated the queue. All the neighbours together may
now make a cut shallower, if one relay's own reports agree with them and the queue has not just come back. The table gives the
Mbit/s that were sent after a line of 20 had slowed, beside twelve honest users, in eight seeds. Without liars, all 40 runs gave
the same figures as before.

| the line | claimed loss, before | now | exaggerated queue, before | now |
|---|---|---|---|---|
| 18 | 2.0-4.8 | 17.8 | 15.2-17.8 | 17.8-17.9 |
| 16 | 4.1-4.4 | 15.8 | 15.1-15.9 | 15.8-15.9 |
| 12 | 2.0-3.8 | 11.9 | 11.8-11.9 | the same |
| 8 | 2.0-3.2 | 7.9, and once 3.5 | 3.7-8.0 | the same |

[The line estimator](../access-line.md) replaced that rule. The mildest reports now set the first cut, the median counts only
once the queue has stood, and loss is ignored while the queue falls. Two relays of three then no longer deepen a cut where no users
contradict them. Two further cases had [another cause](a_cut_rests_on_one_early_reading.md).

While fewer than three relays report often, a few addresses can hide a real queue for seconds at a
time, or for good if there are only two. They can then also deepen a cut or hide a full downlink. And a party that runs over three quarters of the reporting relays can invent a queue, while one that
runs a quarter can hide one. Ten such relays cut a relay with three honest neighbours to 3% of its rate.

No vote can remove the last case. A relay that hears ten neighbours report a queue and three deny it hears the same
whether the ten lie or the three do, since either group can choose its reports, and can delay its echoes to match them.
A rule can only choose which lie is the dearer.

**Test.** In `tests/link/test_false_reports.py`: `test_a_liar_with_many_addresses_cannot_hide_a_queue`,
`test_a_liar_that_runs_listed_relays_cannot_outvote_three_honest_ones`, each with an expected failure,
`test_two_relays_of_three_cannot_deepen_a_real_cut`,
`test_two_relays_of_three_cannot_deepen_a_cut_by_first_denying_the_queue`,
`test_one_relay_of_three_with_many_addresses_cannot_keep_the_cuts_too_shallow`,
`test_five_relays_that_seldom_report_do_not_silence_the_users`,
`test_a_liar_with_many_addresses_cannot_deepen_a_real_cut` and
`test_a_liar_with_many_addresses_cannot_keep_a_relay_from_regaining_its_line`. In `tests/link/test_relay_lines.py`:
`test_a_liar_with_many_addresses_cannot_hide_a_full_downlink`. The test of a full downlink has an
expected failure with two relays.

**Cost.** Honest users no longer help to outvote lying relays. A relay whose queue only two to four relays report may
wait a second longer before it cuts. Three lying relays can cut a relay that hears from no honest one, whatever its users
say, or hold it to 60% by feigning a full downlink. Where three relays report, one of them with 40 addresses can now make a real
queue last up to 2.4 s longer by understating it, although it could already hide it. The addresses alone added 0.6 s in one run of 32. Neither formats nor the protocol changed.

**Failed attempts.** Letting any two relays veto a cut stopped the ten liars. But two liars among twelve then kept a
relay's modem full after its line had slowed, which is a far cheaper attack.
`test_two_listed_relays_among_twelve_cannot_hide_a_queue` guards against that.

Letting two relays overrule the other neighbours brought the hidden queue down from 251 ms to 10. But a relay that served
six honest users and two relays then fell from 16.9 Mbit/s to 10.2-12.8 when those two merely had slow downlinks, and to
6.8-12.9 when they lied (three seeds each). In a network of three relays, the first needs no attacker. The reports cannot tell
the cases apart: in each of them, two relays report a queue and every other neighbour denies it.

Taking the least loss that any of three witnesses reports restored the rate when two relays claimed heavy loss. But if they also reported a
shallow queue, the honest relay's samples were discarded as not credible, and the relay sent 2.0 to 4.4 of 12 Mbit/s. And when a line
fell from 20 to 2 Mbit/s, a relay with three honest neighbours stayed above it for 3.1 to 3.7 s instead of 1.4 to 3.4, or for up
to 6.9 s if one denied the loss. It was undone.

Always taking the shallower of the relays' cut and everybody's cut stopped the two liars too. But 40 addresses then made a real queue
last 2.4 to 2.8 s instead of 1.0, and without any liar, a line that fell to 4 Mbit/s mostly queued a second or two longer. Allowing the
shallower cut only while some relay reported under 80 ms left the relay at 2.3 to 4.6 of 12 Mbit/s.

Letting the users soften a repeated cut too, unless they had softened the one before, helped against liars that first understate the queue.
Those deepened the cut in 3 of 16 runs instead of 10. But liars that first deny it still held the relay to 4.3 to 4.7 of 12 Mbit/s in all
four seeds, so an attacker would lose nothing. It was not kept.

Weighing each relay's report and denial by its listed capacity stops many small liars, but lets one or two large ones do the same
harm. It was tried in three forms, with three seeds each. In the last form, a queue needs both the heads and the weights. In the first three
rows, the liars invent a queue beside three honest relays, and the figure is the Mbit/s sent of 20. In the others, some of twelve relays deny the queue and the loss
after a line has slowed from 10 to 6 Mbit/s, and the figure is the modem's queue ten seconds later, in ms. Attacks that succeed are bold.

| liars, and each honest relay's Mbit/s | by heads, as now | by capacity | by its square root | by both |
|---|---|---|---|---|
| ten of 20 invent, beside 100 | **0.6** | 19.6 | 19.6 | 19.6 |
| five of 100 invent, beside 20 | 19.6 | **0.5** | **1.7-1.8** | 19.6 |
| two of 250 invent, beside 20 | 19.6 | **0.6** | 19.6 | 19.6 |
| four of 20 deny, beside 100 | **248-250** | 1-11 | 2-22 | **248-250** |
| two of 100 deny, beside 20 | 2-3 | **250** | **250-251** | **250** |
| one of 100 denies, beside 20 | 1-2 | **248, 1, 250** | 1-2 | **248, 1, 250** |

Ten liars as large as the honest relays cut the rate to 0.6 in every form. Each form lets two relays hide a queue from twelve, so none was kept.

Before [grants](../grants.md), two lying relays of three deepened a real cut in one of the 50 cases of
`test_two_relays_of_three_cannot_deepen_a_real_cut`, to 0.9 of 4 Mbit/s. All 50 now pass, though grants do nothing against that lie.

**Later work.** Other neighbours may now claim no more loss than the worst listed relay that measures it. With two relays and 40 addresses, a line that
slowed from 20 to 18 Mbit/s was used to 12% on 16 seeds of 16, and is now used to 99%. After a fall to 8 Mbit/s, the addresses still held 7 seeds of 16 below
90%, and one to 43%, against 11 seeds and 19% before.

`test_one_relay_of_three_with_many_addresses_cannot_keep_the_cuts_too_shallow` passed on its own seed, but failed on two of eight. A second test runs it on many
seeds, and is an expected failure. Believing no more than 30% or 50% of loss that the mildest witnesses dispute made it fail on 8 and 6 seeds of 8, and helped nowhere.

Two relays of three that claimed 90% loss still held a line of 4 Mbit/s to 65% on two seeds of ten. Their claim was the first news of the queue, and the
cut was so deep that the queue had gone before its fall could be measured. A relay now believes at most 80%, so one cut leaves a fifth of its rate. A line that
really falls further needs a second cut. On twelve further seeds each, the liars still held lines of 4 and 6 Mbit/s to 85-87% in one and four runs.

It was proposed that a relay should time its own round trips, since nobody can answer early, so that one witness without a delay disproves a queue. But a
witness can answer late from the start, and shorten that wait as the queue grows. One neighbour in twelve that padded its path by 260 ms in that way kept
a queue of 249 ms under that rule, on three seeds, against 1 ms under the vote. Drawing the witnesses from the list would make a liar need a share of the
network, but a new link has no base delay, so every relay would have to keep idle links to them. That was not built.
