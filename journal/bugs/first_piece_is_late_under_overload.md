# Under heavy overload, a first piece takes minutes

**Found by.** A comparison of [full relays](../full-relays.md#frugal-turns) with release 0.1.0.

**How it showed.** First pieces took up to 400 s, where 0.1.0 took 130.

**Cause.** Downloads [take turns](../turns-at-the-guards.md), and one at the end of the line fetches nothing until it is called.

**Fix.** Open. Every rule below brings the first piece sooner by making nearly everybody's files later, and none reaches 130 s. Players, manifests and small downloads never wait in the line.

**Test.** `test_nearly_every_download_soon_has_a_piece_under_overload` in `tests/promises/test_slow_pieces.py` is an expected failure.

**Cost.** None.

**Failed attempts.** Each row is one run of `lab/budget/overload.json` on seed 1, in the simulator, with patched constants.

| | first piece, p95, s | mean seconds to finish | relayed bytes |
|---|---|---|---|
| as it is: turns of 180 s, and six connections at the start | 398 | 289 | 8.66 |
| turns of 60 s | 225 | 401 | 9.96 |
| turns of 30 s, and three connections | 297 | 510 | 11.81 |
| nobody waits before its first piece | 162 | 359 | 9.66 |
| the same, and three connections | 145 | 357 | 9.69 |
