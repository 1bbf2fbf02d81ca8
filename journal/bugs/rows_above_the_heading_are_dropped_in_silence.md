# Rows above a spreadsheet's heading were dropped in silence

**Found by.** A tester of the clients.

**How it showed.** A sheet was sorted together with its heading. Two collections were published without their titles and licences, with the status 0.

**Cause.** Up to 19 lines above the heading were taken for a title, unread.

**Fix.** A line there that names a collection in the column `folder`, and has another cell, is a mistake, and nothing is imported.

**Test.** `test_a_sheet_whose_heading_has_been_sorted_among_its_rows_imports_nothing` in `tests/client/test_described_files.py`.

**Cost.** None.

**Failed attempts.** None.
