# One hostile authority could stop every new list

**Found by.** The independent review of e2e0ed49.

Scenes: `sim_one_hostile_directory_stops_all_lists`, `sim_early_vote_stops_all_lists`.

**How it showed.** One authority of three gave its vote to only one of the others. The two honest ones then signed
different lists in every period, and nobody was reported as cheating.

**Cause.** An authority counted votes that it could not pass on. One was padded to 97 oversized fragments, and needed 98
when it was forwarded. The other came a whole period early, and was forwarded at once to an authority whose clock was a
second slow. That authority ignored the vote, but remembered its fragments, and dropped the later copies as duplicates.

**Fix.** A vote counts only if it can be forwarded. Oversized fragments are refused. A message for the next period is
held, and is counted and forwarded only when that period begins. Fragments that come at a useless time are not remembered.

**Test.** `tests/directory/test_hostile_votes.py`.

**Cost.** None. Honest authorities never sent oversized fragments.
