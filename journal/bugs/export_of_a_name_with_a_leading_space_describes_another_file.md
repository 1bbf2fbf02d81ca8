# An unchanged export put one file's description on another

**Found by.** A tester of restores and upgrades.

**How it showed.** The rights of ` scan.tif` went to `scan.tif`. Without that file, the spreadsheet was refused.

**Cause.** The import stripped every cell.

**Fix.** A file is sought under the cell as it is, and only then without its spaces, as a folder already was.

**Test.** `test_an_export_describes_a_file_whose_name_begins_with_a_space_and_no_other` in `tests/client/test_described_files.py`.

**Cost.** None.

**Failed attempts.** None.
