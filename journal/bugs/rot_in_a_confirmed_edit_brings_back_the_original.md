# Corruption in a confirmed redaction was repaired to the unredacted text

**Found by.** An independent tester of an earlier fix.

**How it showed.** Two nested subfolders were shared. A file was redacted in place, keeping its size and date, and the edit was confirmed for the
inner one. When the file then rotted, `verify` of the folder around both restored the text from before the redaction.

**Cause.** Both links fitted the file's size and date, and the repair took the first that it met.

**Fix.** It takes the link with the highest serial number. For a file that has its baseline's size and date, see
[the companion bug](verify_undoes_a_confirmed_edit_that_kept_its_date.md).

**Test.** `test_rot_in_a_file_that_two_links_fit_is_repaired_from_the_later`.

**Cost.** None. The links of an earlier release have no serial numbers, and are taken in the same order as before.
