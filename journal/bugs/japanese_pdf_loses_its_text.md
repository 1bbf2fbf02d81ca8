# A Japanese PDF loses its text

**Found by.** The independent review of a58953ad.

**How it showed.** The text was neither drawn nor found, and nothing said so.

**Cause.** The character maps of PDF.js are not shipped.

**Fix.** They are shipped, with the fonts Symbol and ZapfDingbats, which were missing likewise. The frame asks the page for each file
when a document needs it. If one does not arrive, the viewer says that the file could not be shown.

**Test.** `test_east_asian_text_is_drawn_and_found` in `tests/cli/test_pdfs.py`.

**Cost.** 1.2 MB more to install, and in the memory of a daemon that serves the page. A font that a PDF does not embed must still be on
the reader's computer.

**Failed attempts.** None.
