# One address's link pings went ahead of every circuit

**Found by.** The independent review of e2e0ed49.

This covers `sim_link_pings_stall_every_circuit` and `sim_link_pings_outrank_every_circuit`.

**How it showed.** Bursts of link pings on 128 links, each with one idle circuit, added 234 to 682 ms to quiet circuits.

**Cause.** Answers to pings go ahead of circuits, so that a crowded relay is not taken for dead. They were limited only
for each link, and one address may have 128 links.

**Fix.** Pings are charged to their IPv4 address or IPv6 /48. Beyond its allowance, a link with circuits is answered
without priority, one cell at a time, so a user who shares an address with a flooder keeps its link. No allowance is
shared between addresses for such links, so none shows what another user does. [Quiet
circuits](sim_one_users_bursts_delay_quiet_circuits.md) also go ahead of the answers now, which covers pings from many
addresses.

**Test.** `test_link_pings_are_charged_to_their_address` in `tests/link/test_quiet.py`.

**Cost.** A table of at most 512 addresses. A link without circuits gets no answer while its address is over the
allowance.

**Failed attempts.** Strict priority alone left 234 ms on a circuit that sent a little too often to be quiet.
