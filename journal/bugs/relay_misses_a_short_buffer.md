# A relay does not make room for a call behind a short buffer

**Found by.** A developer, in the scenes of `lab.lines`.

**How it showed.** A busy relay's `--upload` equals its line's rate, the modem buffers 20 ms, and somebody in the house makes
a call. The relay goes on sending at its limit. In the simulator, the call loses 5-8% of its packets on a 10 Mbit/s line. At
4 Mbit/s it lost 69% on one seed: nearly all the drops fell on the call.

    python -m lab.lines relay,call,buffer=20 relay,call:0.4,buffer=20,mbit=4

**Cause.** Anybody can be a relay's neighbour, so a relay at its limit ignores reports of less than 35 ms of delay or 13% of
loss. This modem never shows more.

**Fix.** A busy relay answers a delay above 12 ms once listed relays alone have agreed on it for a second, during which
others are asked. Whoever can win that vote could already claim a long queue. The two scenes now lose 0.3% and 2.6% of the
call, as means of seeds 1 to 3.

**Test.** The relay's case of `test_a_call_survives_behind_a_short_buffer`.
