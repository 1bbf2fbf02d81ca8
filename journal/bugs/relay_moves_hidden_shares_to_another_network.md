# `--network` moved a home's hidden shares to another network

**Found by.** The independent review of e2e0ed49.

The scenes are `relay_moves_hidden_shares_to_another_network` and `doctor_moves_hidden_shares_to_another_network`.

**How it showed.** An archivist ran `relay`, `doctor` or `ping` with somebody else's network file. At its next start the
daemon took its hidden shares to that network, whose owners can find a seeder.

**Cause.** Every command that ran a node saved the file that it was given as the home's network.

**Fix.** Only `join` changes the network of a home in which a user has run (`runtime/network_file.py`). A user's command,
or a Python program, that names another network is refused. A relay or a directory runs on the network that is named, and
leaves the user's file alone. Two files name the same network if the directories that they share are a majority of both,
as after one replacement. The home then keeps its own file, so a series of such files cannot move it either.

The first fix left two gaps, in which `doctor --network` still moved a home. A Python program never saved its network, so
its home had none to keep. It now saves it as a command does. And any command replaced a damaged file. Now only the daemon
does, or `join --leave-network`, which used to fail on such a file.

**Test.** `test_a_home_that_only_a_program_has_used_keeps_its_network`,
`test_only_the_daemon_replaces_a_damaged_network_file`, `test_no_command_takes_a_user_to_another_network`, `test_a_relay_moves_its_own_home_to_another_network_but_not_a_users`
and `tests/runtime/test_network_file.py`.

**Cost.** Trying out another network needs another home. A script that names the newest file after two replacements of a
directory is refused, until it leaves out `--network` or the home joins again. So is one that names a file in which most
directories have new addresses.

**Failed attempts.** None.
