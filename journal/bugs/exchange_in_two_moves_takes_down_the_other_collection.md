# An exchange that is declared in two moves takes down the other collection

**Found by.** A tester of the page, with real processes.

**How it showed.** Two folders had changed places. Both held a `names.csv`, which was excluded in only one. The page declares one move at
a time, and its owner began with the other collection. That was taken down unasked, and its next edition lacked its public file.
The other order works, and nothing private goes out.

**Cause.** A collection that moves onto another's path takes on the exclusions made for that path, since they may have been meant for
the files that are there now. After the first half of an exchange, nothing says that they belong to the collection that has left.

**Fix.** A listed collection cannot take the place of another published one, if that has exclusions or the two may have been exchanged,
until the same request says where the other is, or that it has gone. The refusal changes nothing. The page then asks, and sends all the
moves together. It does the same for two shares, which it could not exchange at all.

**Test.** `test_an_exchange_in_two_moves_excludes_nothing_from_the_other_collection` in `tests/client/test_places.py`, and
`test_the_page_asks_about_the_collection_whose_place_is_taken` in `tests/cli/test_moves.py`.

**Cost.** One more `--moved` when a collection replaces a deleted one that had exclusions.

**Failed attempts.** None was built. Dropping those exclusions would give out a file that was excluded after the folder had moved.
Handing them back at the second move would come too late, since the takedown has been signed by then.
