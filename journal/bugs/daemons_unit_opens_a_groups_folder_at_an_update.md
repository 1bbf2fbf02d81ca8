# Under the daemon's unit, an update opened a group's folder to every account

**Found by.** A tester of the operator's tools.

**How it showed.** A folder with the mode 2770 had 755 after `get --update`.

**Cause.** The unit forbids setting the group's bit. The whole mode was set in one call, whose failure was ignored.

**Fix.** If that call is refused, the mode is set without the bit.

**Test.** `test_a_groups_folder_stays_closed_in_a_service_that_may_not_set_its_bit` in `tests/store/test_permissions.py`.

**Cost.** Under that unit the folder loses the bit, so new files in it do not take its group.

**Failed attempts.** None.
