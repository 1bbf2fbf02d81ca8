# A peer's turn adds a circuit to a download with `--circuits`

**Found by.** The independent check of the promises.

**How it showed.** With three slow seeders, two or three circuits carried a `--circuits 1` download in 13 of 25 samples. With one
seeder it was always one, as it was in e2e0ed49 with any number.

**Cause.** [Every known peer gets a turn](sim_two_slow_seeders_keep_a_download.md), and its connection is extra for ten seconds, until
it can be compared with the others.

**Fix.** With `--circuits`, a turn's connection takes the place of the slowest, which is closed. Turns come one
at a time and last five seconds. A peer that reaches less than half of its predecessor's rate gives the place back, and rests for 90 s.

A download that has stalled still invites many peers at once, because most of them may have left. But it no longer keeps every connection that
opens. A peer that answers during another's turn is turned away, and waits for its own. The search leaves such peers alone while every place is taken.

**Test.** `test_turns_do_not_exceed_a_fixed_number_of_circuits`, and `test_so_does_a_download_with_a_fixed_number_of_circuits` for the
bound of 120 s. In 60 random scenes with up to eight hostile keys and one or two circuits, the number was never exceeded, the honest seeder was
reached within 17 s, and every download finished. Before stalls were covered, 19 of the first 20 scenes exceeded it, by up to nine circuits.

**Cost.** Speed, with `--circuits` only, and most with one circuit, which is idle while a slow peer has its turn. From a seeder of 2 Mbit/s,
12 MB took 92 s instead of 67 s beside three slow keys, on two seeds, and 159 s instead of 65 s beside eight. Anybody who has the link can cause
that. Many more keys than eight also delay a good seeder's turn for longer than they do without the option.

Covering stalls added to that. In nine scenes, eight keys trickled, and an honest seeder of 0.5 Mbit/s was cut off for a minute. It was reached again
after 20 to 70 s instead of 5 to 76 s, and 4 MB then took 93 to 725 s (median 231) instead of 102 to 425 s (median 111). Beside 50 keys that had left, nothing changed.

**Failed attempts.** The first let turns overlap, last ten seconds and keep the place. The same downloads took 231, 196 and 374 s, and 24
keys kept an honest seeder waiting for 185 s. The second kept the number during a stall too. The peers that were tried then cut each other off, and
the bound of 120 s was missed in one scene of 39 (seed 10). The third could also turn away a good peer that was returning to the place that it had
lent, and those nine scenes took a median of 551 s. Leaving out the turns would let a slow seeder hold such a download again.
