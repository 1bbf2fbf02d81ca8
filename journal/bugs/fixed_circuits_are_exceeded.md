# A peer's turn adds a circuit to a download with `--circuits`

**Found by.** The independent check of the promises.

**How it showed.** With three slow seeders, two or three circuits carried a `--circuits 1` download in 13 of 25 samples. With one
seeder it was always one, as it was in e2e0ed49 with any number.

**Cause.** [Every known peer gets a turn](sim_two_slow_seeders_keep_a_download.md), and its connection is extra for ten seconds, until
it can be compared with the others.

**Fix.** With `--circuits`, a turn's connection takes the place of the slowest, which is closed. Turns come one
at a time and last five seconds. A peer that reaches less than half of its predecessor's rate gives the place back, and rests for 90 s.
A download that has stalled invites several peers at once. Those that answer wait on a bench (`swarm/download/bench.py`), connected but without requests, and take
turns of five seconds. The fastest that has given way keeps its connection, and gets a long turn after the others. So more circuits may be open, but no more carry data.

**Test.** `test_turns_do_not_exceed_a_fixed_number_of_circuits`, and `test_so_does_a_download_with_a_fixed_number_of_circuits` for the
bound of 120 s. The former's stalled case holds for the connections that have requests, and is still a strict expected failure for all that are open. With the bench, the number held in 37 random scenes, and the
honest seeder was reached within 43 s. Beside 16 idle peers and four trickling keys, a seeder that returned from being cut off was reached after 5 to 36 s, against 6 s with up
to 20 circuits in use. Beside four slow keys it took 98 to 116 s, against 5 to 90 s. Before the bench, in 79 random scenes with up to eight hostile keys and one or two circuits, the honest seeder was reached within 27 s, and
every download finished. `test_peers_that_have_nothing_to_send_do_not_keep_the_only_circuit` fails with 288dfd0c, which is described below.

**Cost.** Speed, with `--circuits` only, and most with one circuit, which is idle while a slow peer has its turn. From a seeder of 2 Mbit/s,
12 MB took 92 s instead of 67 s beside three slow keys, on two seeds, and 159 s instead of 65 s beside eight. Anybody who has the link can cause
that. Many more keys than eight also delay a good seeder's turn for longer than they do without the option.

**Failed attempts.** The first let turns overlap, last ten seconds and keep the place. The same downloads took 231, 196 and 374 s, and 24
keys kept an honest seeder waiting for 185 s. The second kept the number during a stall too. The peers that were tried then cut each other off, and
the bound of 120 s was missed in one scene of 39 (seed 10). Leaving out the turns would let a slow seeder hold such a download again.

Three more attempts kept the number during a stall, by turning away a peer that answered during another's turn.

- The third could also turn away a good peer that was returning to the place that it had lent. In nine scenes, eight keys trickled, and an
  honest seeder of 0.5 Mbit/s was cut off for a minute. 4 MB then took a median of 551 s instead of 111 s.
- The fourth, 288dfd0c, let that peer in, and the median was 231 s. It kept the number in 60 random scenes, where 19 of the first 20 had
  exceeded it, by up to nine circuits. It was undone, because an independent tester of the swarm found that it broke plain use. An honest peer that
  had nothing to send kept the place after its turn, and the seeder waited for the whole round. With real processes, eight such peers and
  `--circuits 1`, a seeder of 400 kbit/s delivered one parcel every 72 s. The download was not saved after 420 s, where it had taken 69 s.
- The fifth added to the fourth that an idle connection has no claim to a place. It made way first, did not count as filling a place, and gave a
  borrowed one back after two seconds. The search left its peer alone for 40 s. The tester's download then took 82 s. In 35 simulated scenes with idle,
  partial, slow, trickling and late peers, at one to three circuits, the number held and the honest seeder was reached within 20 s. But it missed
  the bound of 120 s at one circuit, beside 16 idle peers and four slow or trickling keys, when the honest seeder returned from being cut off
  for a minute. In six such scenes, it was reached after 26, 45, 55, 128, 136 and 173 s, instead of 3 to 52 s. The likely cause is that a
  seeder which is turned away then waits behind all the other peers, who are tried one at a time.

A sixth attempt added to the fifth that a peer which is turned away goes to the front of its line, the fastest first. In the same six scenes, the seeder was
then reached after 20, 22, 26, 58, 94 and 109 s. But five more seeds with trickling keys gave 6, 22, 109, 120 and 122 s, so the bound was still missed. The other peers
are turned away too, and so get the same favour. It was not kept.
