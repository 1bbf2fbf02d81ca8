# Getting a lasting link reports a false `saved`

**Found by.** The independent review of a58953ad.

**How it showed.** The event came before any of the collection, and named a temporary file.

**Cause.** The events of the catalogue's own download are printed.

**Fix.** An edition's download reports only its waits, and in a mirror its failures (`Download.reports_only`). The filter in
`catalogue update` is gone.

**Test.** `test_fetching_a_catalogue_reports_no_download` in `tests/client/test_citing.py`;
`test_getting_a_lasting_link_reports_only_its_collection_as_saved` in `tests/cli/test_citing.py`.

**Cost.** None.

**Failed attempts.** None.
