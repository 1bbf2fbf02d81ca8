# A gateway at its monthly limit offered nothing, and blamed a new edition

**Found by.** A tester of the page.

**How it showed.** The guide says that visitors get what is already there. They got nothing, and were told that a new edition was
awaited.

**Cause.** The limit stopped the watch for takedowns with all other traffic, so the gateway went dark.

**Fix.** A gateway stops other traffic a tenth short of its limit, or 5 GB if that is less, and spends the rest on the watch and
on editions. If that runs out too, it goes dark, its log names the limit, and visitors are told only that it cannot tell whether
something has been withdrawn.

**Test.** `test_a_gateway_at_its_monthly_limit_offers_what_it_holds_and_hears_of_takedowns` in
`tests/client/test_dark_mirrors.py`, and `test_a_gateway_keeps_a_tenth_of_its_limit_for_takedowns` in
`tests/runtime/test_traffic_meter.py`.

**Cost.** Up to a tenth of the limit is not spent on visitors.

**Failed attempts.** None.
