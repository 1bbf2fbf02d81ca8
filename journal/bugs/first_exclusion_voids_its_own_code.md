# A refusal that made a home's first exclusion gave a code that did not work

**Found by.** The model-based test (`--scene sharing --seed 780003`).

**How it showed.** A request excluded a file, and was refused with a question about another that had been overwritten. Repeated with
the code, it was refused again, with a longer list. Nothing was given out.

**Cause.** The refusal committed the exclusion. The repetition was therefore made in a home that had excluded something, where
every new file is asked about.

**Fix.** The code of such a refusal also covers the new files that a first exclusion gives out unasked, so it fits the
repetition. If any of them is added or changed in between, the code lapses, and the next question lists them all.

**Test.** `test_the_code_of_a_refusal_that_made_the_first_exclusion_is_accepted`, and the two tests that follow it.

**Cost.** None.

**Failed attempts.** At first, that question listed every new file. That broke the promise that a first exclusion asks nothing,
and needed an exception in the guide and in the model. Both have been removed again.
