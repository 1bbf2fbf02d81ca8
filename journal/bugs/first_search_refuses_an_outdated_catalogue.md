# Python's first search refused an outdated catalogue

**Found by.** An independent tester of the clients.

**How it showed.** `search` fetched a mirror's older edition, and then raised `Refused`. A second call worked.

**Cause.** A failed update became a warning only if several catalogues were followed.

**Fix.** It is a warning whenever there is something to search.

**Test.** `test_a_first_search_warns_of_an_outdated_catalogue_and_searches_it` in `tests/cli/test_absent_catalogue.py`.

**Cost.** None.

**Failed attempts.** None.
