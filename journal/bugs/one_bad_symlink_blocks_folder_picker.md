# One looping symbolic link hid a whole folder

**Found by.** The independent review of e2e0ed49.

**How it showed.** The page's folder picker refused a folder that held a link which could not be followed.

**Cause.** An error from asking whether one entry is a folder was treated as an error in listing its parent.

**Fix.** An entry that cannot be followed is listed as a file.

**Test.** `test_a_symbolic_link_that_loops_hides_nothing_from_the_folder_picker`.

**Cost.** None.

**Failed attempts.** None.
