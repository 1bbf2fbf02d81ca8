# `cite` failed on a lone surrogate

**Found by.** An independent tester, by reading the code.

**How it showed.** A name with a lone surrogate raised UnicodeEncodeError in the daemon. One with a slash made a link to
another collection.

**Cause.** Names were checked when a link was read, but not when it was made.

**Fix.** `cite` refuses any name that no file can have.

**Test.** `test_no_link_is_made_that_could_not_be_read_back` in `tests/client/test_citing.py`.

**Cost.** None.

**Failed attempts.** None.
