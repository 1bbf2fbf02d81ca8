# A long-lived program met a public seeder at another command's former guard

**Found by.** An independent tester of the core, in one run of ten.

**How it showed.** While a Python program was idle, a share in its home used a stand-in for absent guards. The program's next
download met a seeder there.

**Cause.** Before it uses a relay, a download reads again which guards the home has used. It did so only for members of its own
sample, which the stand-in had never joined.

**Fix.** It reads the record for every relay that it does not know to be used.

**Test.** `test_a_program_that_was_running_meanwhile_avoids_another_commands_stand_ins` in `tests/onion/test_seed_guards.py`.

**Cost.** One transaction in `user.db` for each relay at which a download meets a public seeder.

**Failed attempts.** None.
