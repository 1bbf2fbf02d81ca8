# A download stalls for ten minutes in the soak

**Found by.** The soak.

**How it showed.** In one run of four, the fourth spell's download verified no piece for ten minutes, although its publisher was
running. That was 135,080 s into the run, after the users' machines had slept three times.

**Cause.** Not traced. The seed does not fix the homes' keys, so the run could not be repeated. It is not known whether a58953ad
stalls so too.

**Fix.** Open. The soak's keys should follow its seed, so that a stall can be replayed.

**Test.** `test_every_role_lives_for_two_days_on_shared_lines` in `tests/promises/test_soak.py`. Only this stall is marked as
expected there, and its limit is unchanged. A run that stalls checks nothing further.

**Cost.** None.

**Failed attempts.** None.
