# A relay under siege outgrew its test's 200 MiB

**Found by.** The siege, in the project's slow tests.

**How it showed.** With every table full, a relay took 202.4 MiB. The promised 256 were not exceeded, but they include 32 for socket buffers, and the test leaves slack.

**Cause.** The list of former guards made every relay import the `store` package, which takes 1.8 MiB. And the budget counted 1,216 bytes for an announcement that
weighs 1,408.

**Fix.** That import waits until a seeder adds a guard, and the budget has the true weight. The siege then came to 196.4 MiB, but to as much as 199.9 on a crowded machine. So the
replay cache now keeps arrays in place of sets, and the siege comes to 193.6 to 195.1. [The relay's memory](../relay-memory.md) has the figures.

**Test.** `tests/promises/test_siege.py`. A second reader of the fix found no fault in it, and added two quick tests for what only a comment protected:
`test_a_relay_loads_none_of_the_code_that_stores_files` in `tests/cli/test_alone.py`, and `test_a_restart_keeps_as_many_slots_as_earlier_releases_saved` in
`tests/rendezvous/relay/test_services.py`. The second fails if the saved part stays at a quarter of the smaller store. The cache's weight is tested by
`test_a_full_memory_of_creates_knows_them_all_and_takes_under_a_megabyte` in `tests/relay/test_circuit_table.py`.

**Cost.** A ring relay holds 14,149 announcements instead of 16,384. The part that is saved and leased keeps its size, so a flood fills the rest with 18% fewer.
Each new circuit takes about 4 microseconds longer.

**Failed attempts.** None.
