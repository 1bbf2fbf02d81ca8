# A refusal that made a home's first exclusion gave a code that did not work

**Found by.** The model-based test (`--scene sharing --seed 780003`).

**How it showed.** A request excluded a file, and was refused with a question about another that had been overwritten. Repeated with
the code, it was refused again, with a longer list. Nothing was given out.

**Cause.** The refusal committed the exclusion. The repetition was therefore made in a home that had excluded something, where
every new file is asked about.

**Fix.** If a first exclusion withdraws a file, and raises a question at all, that question already lists every new file.

**Test.** `test_the_code_of_a_refusal_that_made_the_first_exclusion_is_accepted`. The model's owner now agrees to that longer list.

**Cost.** None.
