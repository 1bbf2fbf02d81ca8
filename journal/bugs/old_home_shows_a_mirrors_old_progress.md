# A restored home showed a mirror's old progress

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** Just after a home was restored, `list` showed a mirror with fewer verified bytes than it had reported. A
paused mirror kept that figure.

**Cause.** Only downloads read their destinations before the daemon's first answer.

**Fix.** Mirrors do so too. Each raises its figure to the collections of its stored edition that the folder records as saved.

**Test.** `test_an_old_homes_first_answer_has_a_mirrors_progress`.

**Cost.** Each start makes one more `stat` for each listed collection, and decodes a paused mirror's catalogue once.
Collections of an edition that the home has not seen count only once that edition has been fetched.
