# Slow or lying seeders kept a download from an honest one

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `sim_two_slow_seeders_keep_a_download` and `sim_two_liars_keep_a_download_for_ever`, a fast and
honest seeder came online and was never tried. A returning seeder had been left unused for 104 to 517 s, and several
withholding seeders had delayed 15 kB by 278 s.

**Cause.** Every reason to invite another peer, or to repeat a request elsewhere, depended on rates, round trips or
holdings that the connected peers controlled. Unverified chunks counted as progress. Two liars could share each block
of a failed parcel, so that neither was blamed.

**Fix.** Every 8 s, the unconnected peer that has waited longest is invited, and its connection is not compared with
the others for 10 s. A connection with nothing to do requests any parcel that is overdue by our own clock. A parcel
that failed verification comes from one peer at a time, so a second failure names a liar. Unverified chunks count as
progress for at most a minute. These rules replace the occasional retry of a known peer and the special case for
parcels held up by fakes. A full list of peers now gives up banned peers first, and never one that has not been invited.

**Test.** `tests/swarm/download/test_peer_turns.py`, `tests/swarm/download/test_scheduler.py`, and the randomised
`tests/swarm/test_late_honest_seeder.py`.

**Cost.** A download builds up to one more connection every 8 s, and no more than one for each peer every 40 s. A
congested download repeats its lookup every 30 s, where it was 120 s.

**Failed attempts.** With a trial of 2.5 s, starting from the slow peers' rate, the fast seeder was dropped before it
had sped up. Counting an abandoned turn as twice the successor's time let two liars earn unbounded turns. Liars that
resend discarded chunks look fast, and got the honest seeder dropped until a peer was protected during its turn.
Turns that ignored overloaded relays made a crowd of 80 readers cost the relays 45% more, so turns are now up to three
minutes apart while relays refuse the user's circuits, [except for new peers](refusals_put_off_a_new_seeders_turn.md).
