# The question before publishing showed another licence than was signed

**Found by.** A tester of the page.

**How it showed.** The question said "no licence", or the former one, and the edition had the licence in `bag-info.txt`.

**Cause.** The question worked the title and licence out by its own rule, from what had been typed and what the last edition said.

**Fix.** It asks the resolver that the edition and its preview use.

**Test.** `test_the_question_shows_the_title_and_licence_that_will_be_signed` in `tests/client/test_restrictions.py`.

**Cost.** The question reads each concerned collection's `bag-info.txt`.

**Failed attempts.** None.
