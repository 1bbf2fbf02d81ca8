# Importing an untouched export cut subjects apart, or was refused

**Found by.** A tester of the clients.

**How it showed.** `Smith, John; 1870-1944` became two subjects. One replacement character in a `bag-info.txt` had the whole export refused as not
being UTF-8.

**Cause.** Publishing admits texts that the import reads differently, and the export marked neither.

**Fix.** An export puts a backslash before a separator within a subject, and notes a checksum of each cell that was garbled already. Spreadsheets
without an export's columns are read as before.

**Test.** `test_an_export_with_separators_in_its_subjects_or_garbled_text_imports_unchanged` in `tests/client/test_described_files.py`.

**Cost.** None.

**Failed attempts.** None.
