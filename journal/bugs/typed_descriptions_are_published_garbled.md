# `--set` and `--title` published sound characters as U+FFFD

**Found by.** A tester of the clients.

**How it showed.** The zero-width spaces of a Khmer title, and an Arabic letter mark, were replaced and signed.

**Cause.** The text went through the filter for terminals, which keeps only what Python calls printable.

**Fix.** Only control characters, and bytes that are no text, are replaced. Whoever prints a description filters it then.

**Test.** `test_so_are_word_breaks_and_characters_that_this_python_does_not_know` in `tests/cli/test_typed_descriptions.py`.

**Cost.** None.

**Failed attempts.** None.
