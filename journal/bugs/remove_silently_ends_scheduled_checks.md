# `remove` ended the checks that `verify --every` had scheduled

**Found by.** An independent tester of the clients.

**How it showed.** A reader scheduled checks of a saved download, and then removed it from the list. The files stayed, and were
never checked again, although the command had said that the schedule lasts until `verify --unschedule`.

**Cause.** Removing a transfer deleted every schedule for its paths.

**Fix.** A schedule that was requested by path outlasts the transfer, and a failure appears among the warnings of `list`. One
that was requested for the transfer, as the page does, still ends with it.

**Test.** `test_a_schedule_for_a_path_outlasts_its_transfer`.

**Cost.** Somebody who removes a transfer and deletes its files is warned until they also unschedule the path.

**Failed attempts.** None.
