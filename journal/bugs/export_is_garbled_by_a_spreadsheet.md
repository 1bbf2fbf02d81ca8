# A spreadsheet program garbled an export

**Found by.** The independent review of a58953ad.

**How it showed.** In `export_is_garbled_by_a_spreadsheet`, text became formulas, dates and numbers, and a licence landed on
another collection. An export also could not be imported if a folder's name ended in a space, or its `cover.jpg` was no
picture.

**Cause.** The export wrote bare text, and the import ignored the columns that identify a row.

**Fix.** Text at risk gets an apostrophe, which the import of an export removes. A row is refused, by its line, if its
lasting link is another collection's than the one that its folder holds.

**Test.** `tests/client/test_exports.py`, with LibreOffice where it is installed.

**Cost.** A program that reads the export sees those apostrophes.

**Failed attempts.** Protecting every cell with a digit was rejected, since it would have marked most folders' names and
licences. So a date whose month is spelled in plain Latin letters, in a language that `library/cells.py` does not know, is
not protected.
