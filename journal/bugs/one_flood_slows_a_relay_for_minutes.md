# One brief flood slowed a relay for five minutes

**How it showed.** A flood of one second filled the downlink of a busy relay with 5 Mbit/s up and 6.5 down. The relay
then sent at 60% of its downlink for five minutes, although its own traffic had never needed the room.

**Cause.** [The limit that keeps the queue out of the downlink](sim_one_download_fills_a_symmetric_line.md) lasted for a
fixed time, whatever had filled the downlink. The measurement is true, but one party can bring it about.

**Fix.** Partly open. The relay scales what arrives to its full rate, and works out whether that would queue in 85% of
the downlink. It lifts the limit after ten seconds of busy time in which no burst would have. In the simulator, a crowd
on 10 Mbit/s up and 15 down has the full rate back 15 s after a flood, and on 12 or 13 down after 30 to 35 s.

The limit still lasts five minutes at a relay that stays busy and whose downlink is less than 1.15 times its uplink. By
reasoning, it also does so after a flood at another port, which makes an ample downlink look that slow, and while
somebody sends a burst every ten seconds. A peer that downloads from a hidden seeder may thus leave a measurable mark on
a guard with such a line. That attack has not been tried.

**Test.** `test_a_brief_flood_slows_a_busy_relay_for_seconds_only`, whose symmetric case is an expected failure, and
`test_a_relay_leaves_room_for_as_long_as_bursts_need_it`, in `tests/link/test_relay_lines.py`.

**Cost.** A relay that has lifted its limit is again open to [the start of a fast
download](bursts_fill_a_relays_downlink.md). Neither formats nor the protocol changed.

**Failed attempts.** Without the margin, the limit was lifted on symmetric lines too. The crowd's senders overshot, filled
the downlink again within ten seconds, and added 500 ms to quiet circuits, which is worse than the lower rate.
