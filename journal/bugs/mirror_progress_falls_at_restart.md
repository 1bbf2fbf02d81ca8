# A mirror's progress fell to nothing at each restart

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** It was found by reading the code. A restarted mirror listed no verified bytes until it had read its
copies again.

**Cause.** It counted only the copies that the present process had verified.

**Fix.** A copy that its record calls saved counts until its check says otherwise. A mirror with a disk limit keeps its
earlier figures until it has chosen what to hold.

**Test.** In `tests/client/test_destinations.py`: `test_a_mirrors_progress_does_not_fall_while_it_checks_its_copies`.

**Cost.** One `stat` for each listed collection, at a start.
