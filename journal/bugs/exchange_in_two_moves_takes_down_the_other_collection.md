# An exchange that is declared in two moves takes down the other collection

**Found by.** A tester of the page, with real processes.

**How it showed.** Two folders had changed places. Both held a `names.csv`, which was excluded in only one. The page declares one move at
a time, and its owner began with the other collection. That was taken down unasked, and its next edition lacked its public file.
The other order works, and nothing private goes out.

**Cause.** A collection that moves onto another's path takes on the exclusions made for that path, since they may have been meant for
the files that are there now. After the first half of an exchange, nothing says that they belong to the collection that has left.

**Fix.** Open. The page should ask where the displaced collection has gone, and send both moves together, as `--moved` can.

**Test.** `test_an_exchange_in_two_moves_excludes_nothing_from_the_other_collection` in `tests/client/test_places.py`.

**Cost.** None.

**Failed attempts.** None was built. Dropping those exclusions would give out a file that was excluded after the folder had moved.
