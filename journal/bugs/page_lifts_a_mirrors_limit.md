# Repeating **Keep a mirror…** lifted the mirror's limit

**Found by.** A tester of the page.

**How it showed.** The dialog showed an empty limit, and sent that. It also dropped the names to keep. No page showed the limit.

**Cause.** A mirror's summary did not have its terms.

**Fix.** It has `disk` and `keep`. The dialog begins with the present terms and passes the names on, and the mirror's page shows
the limit.

**Test.** `test_the_page_shows_a_mirrors_terms_and_keeps_them_when_it_is_asked_again` in `tests/cli/test_mirrors.py`.

**Cost.** None.

**Failed attempts.** None.
