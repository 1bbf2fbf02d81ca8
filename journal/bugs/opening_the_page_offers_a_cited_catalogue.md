# Opening the operator's page offered a cited catalogue to visitors

**Found by.** An independent tester of the gate.

**How it showed.** Nothing had to be clicked.

**Cause.** The page looked for new editions by subscribing again.

**Fix.** `subscribe` takes `only_followed`, which the page gives for that.

**Test.** `test_opening_the_operators_page_does_not_offer_a_catalogue_that_was_only_cited` in `tests/cli/test_gateway.py`.

**Cost.** None.

**Failed attempts.** None.
