# A followed catalogue took 1 GiB, or froze the page

**Found by.** The independent review of e2e0ed49.

The scenes are `catalogue_of_tiny_strings_exhausts_memory` and `catalogue_freezes_the_page`.

**How it showed.** A catalogue with three million subjects took the daemon to 1 GiB, also after a restart. One with a
description of ten million characters froze the page, so that the reader could not even unsubscribe.

**Cause.** The limits were applied by each user of a catalogue, after it had been decoded and stored, and some users
applied none.

**Fix.** `Catalogue.decode` applies every limit, once. It refuses a document with more values than an honest one
has before it parses anything, and cuts everything else to length. The users of one stored edition share one copy, and
the old search index is released before a new one is built.

**Test.** `tests/archive/test_hostile_input.py`.

**Cost.** Titles and publishers' names are cut at 255 characters. Collections beyond a catalogue's first 300,000 subjects
lose theirs. A publisher is told to split an edition of more than 1.2 million values.

**Failed attempts.** With the limits alone, 40,000 collections of 44 one-character strings each still took 557 MiB,
because the daemon decoded the stored edition several times over. With one copy, a second such edition took 545 MiB while
both indexes existed, and 529 MiB until the limit on values was lowered from 2.1 to 1.2 million.

**A bug in the fix.** The upgrade of a c5145e2 home took one refused catalogue for a damaged database, and dropped the
subscriptions after it. It now keeps that catalogue's pointer without its edition
(`test_a_refused_catalogue_in_an_old_home_costs_no_subscription`).

**Two more bugs in the fix.** The upgrade stored each edition as decoding had cut it, so a home's own edition with a very
long title no longer matched its signature. It now keeps the bytes
(`test_an_old_homes_edition_keeps_its_signed_bytes_although_decoding_cuts_it`). And an edition just within the limit on
values exceeded it once it was stored with its defaults. It replaced the previous edition, and could then not be read. It
is now refused (`test_an_edition_that_could_not_be_read_back_is_refused_rather_than_stored`).
