# A refused spreadsheet's rows were published later

**Found by.** The independent review of a58953ad.

**How it showed.** In `refused_spreadsheet_is_imported_anyway`, a PDF as a cover failed every later publication. In the page,
an unreadable cover failed only after Publish (W11). A cover whose accents were typed was not found.

**Cause.** A cover was decoded only after its request had been stored, and the next request inherits a failed one's
descriptions.

**Fix.** `cover_fault` checks a cover before anything is stored: for a spreadsheet's row, with its line, for typed text, and
for a preview. An inherited cover that has become unfit is dropped.

**Test.** `test_a_refused_spreadsheet_leaves_nothing_behind` in `tests/cli/test_publishing_requests.py`, and
`tests/client/test_scope_of_requests.py`.

**Cost.** A newly chosen cover is decoded once more, or twice more if a command hands a spreadsheet to the daemon.

**Failed attempts.** None.
