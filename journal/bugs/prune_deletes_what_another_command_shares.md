# Questions about a home were answered from one command's transfers

**Found by.** A reviewer of the design, who then showed it on real processes. Testers of takedowns and of the shared node found the other
scenes.

**How it showed.** `catalogue prune` deleted files from under a running `share`. In `daemon_denies_a_takedown_that_a_command_announces` and
`program_beside_a_daemon_is_told_that_nothing_publishes_the_catalogue`, a takedown was said to have no publisher while it was being
announced. In `idle_program_keeps_a_limit_that_was_lifted`, an idle program kept the limits that it had read at its start in force for the
whole node.

**Cause.** Each caller has its own `Client`, which knew only its own transfers, checks and copy of the settings.

**Fix.** `SharedNode` answers for the home: its transfers, its publications, its checks and repairs, and its stored limits. Pruning and
eviction ask it through `shared_among`. A repair pauses every command's download of its collection. A command that is suspended is on no
node (`prune_deletes_what_a_suspended_command_shares`), so while any command shares or publishes, every path with a link is spared.

**Test.** `tests/client/test_whole_home.py`, and `test_pruning_spares_what_a_suspended_command_shares` in `tests/cli/test_standpoints.py`.

**Cost.** A copy that was once shared is neither pruned nor evicted while some other `share` or `catalogue publish` runs without a daemon.

**Failed attempts.** At first the paths that are being checked, and the turns of repairs, were the node's too. A `verify --accept` then waited behind another
command's repair of that path, for as long as that waited for a seeder. An older scene, `waiting_repair_undoes_accepted_edit`, showed it. They are each command's again.
