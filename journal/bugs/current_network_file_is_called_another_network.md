# The network's own file is refused after two changes of directories

**Found by.** The independent review of a58953ad.

**How it showed.** Every command said that the home was on another network.

**Cause.** The file is compared only with the one that the home first saved.

**Fix.** A file or an invitation is of the home's network if it matches any set of directories in the chain that the home's
signed list has verified.

**Test.** `test_a_home_knows_its_networks_file_after_any_number_of_changes` in `tests/runtime/test_network_file.py`.

**Cost.** None.

**Failed attempts.** None.

## A home that had been off

An independent tester of the fix showed the refusal in such a home. A file that is made with `--replaces` now
[names all the earlier sets](../network-file-names-its-past.md), and is of the home's network if any of them is. The home goes on trusting
only its own file, so a forged history gains nothing. An invitation has no room for the history, and is still refused until the home has run once.

**Test.** `test_a_home_that_was_off_through_two_changes_accepts_the_current_file`.

## A file that names no earlier set

Such a home cannot tell that file, or an invitation, from another network's. It used to say that it was one, and advised leaving. It now says only that
the directories differ, and how to catch up, after which the file is accepted.

**Test.** `test_a_file_that_names_no_earlier_set_is_not_called_anothers_before_the_home_has_caught_up`.

**Failed attempts.** Two were rejected unbuilt. Going on with the home's own file would share on a network that the user may not have meant. Catching up before
the refusal would have a mistyped command contact a network that it did not name, and wait for it.
