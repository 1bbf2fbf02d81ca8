# A former publisher's home resolves a lasting link to its old edition

**Found by.** The independent review of a58953ad.

**How it showed.** After the archive had moved, the old computer took a replaced edition without a notice.

**Cause.** Both the lookup and the notice are skipped for any catalogue that the home has ever published.

**Fix.** A home's own edition passes for the newest only while this node is announcing it, and so watches for a newer one.
Otherwise a public publisher looks its catalogue up like any reader. A hidden one still makes no lookup, which could identify
it, but says that the held edition was used, and how to look.

**Test.** `test_a_former_public_publisher_finds_the_edition_of_its_new_computer` and
`test_a_former_publisher_is_told_that_its_held_edition_was_used` in `tests/client/test_citing.py`.

**Cost.** None.

**Failed attempts.** None.
