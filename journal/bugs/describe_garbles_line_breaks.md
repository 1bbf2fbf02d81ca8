# `--describe` and `--set` signed a replacement character for each line break and tab

**Found by.** An independent tester of the clients.

**How it showed.** A description of two paragraphs reached readers with U+FFFD between them. The same text in `--csv` was intact.

**Cause.** The command passed typed text through the filter that is meant for a terminal's output.

**Fix.** Line breaks and tabs are kept. Other control characters, and bytes that are not text, are still replaced.

**Test.** `test_a_typed_description_keeps_its_line_breaks_and_tabs` in `tests/archive/test_descriptions.py`.

**Cost.** None.

**Failed attempts.** None.
