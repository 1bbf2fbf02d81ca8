# A home that had never connected ignored a corrected network file

**Found by.** An independent tester of the operator's tools.

**How it showed.** A reader with only IPv6 ran `doctor` with a file that had only IPv4 addresses. The founders then added IPv6, and gave out a new
file and invitation. The reader's home ignored both, and blamed UDP. It had worked in e2e0ed49.

**Cause.** Since a85d69a1, a home keeps its own file, and relies on the signed lists to lead it to new addresses. This home could not get a first
list.

**Fix.** A home that has no list takes a file that is named with `--network`, if it only adds IPv6 addresses (`adds_addresses` in
`runtime/network_file.py`). A daemon that is already running uses it from its next start. Any other change of file, and any invitation, still needs
`join --leave-network`, as `join` says. A command that starts a node also says so, on stderr, whenever the home keeps its own file instead of the named one.

Only a list that the home's own network has signed counts, so one from a network that it has left does not (K77,
`test_a_list_of_a_network_that_was_left_does_not_keep_a_home_from_taking_added_addresses`).

**Test.** `test_a_home_that_has_never_had_a_list_takes_new_addresses_of_its_own_directories`. The home in
`test_a_file_in_which_the_directories_have_added_addresses_names_the_same_network` now has a list, because that test required the bug of a home
without one. `test_a_home_without_a_list_does_not_silently_ignore_a_named_file` tests the notice.

**Cost.** None.

**Failed attempts.** The first fix took any addresses, even from an invitation, which
[let a stranger redirect the home](strangers_invitation_redirects_a_home_without_a_list.md).
