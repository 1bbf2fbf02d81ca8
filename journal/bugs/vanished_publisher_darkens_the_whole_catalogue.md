# A publisher that vanished after a takedown darkened its whole catalogue

**Found by.** A review of the known limits.

**How it showed.** Mirrors that had heard of a takedown or a correction, and could not fetch its edition, served nothing of the
catalogue until each operator acted.

**Cause.** The pointer said that something had been dropped or changed, and not what.

**Fix.** Its last 13 spare bytes have a signed Bloom filter of the links concerned, and the oldest edition to which that applies.
Mirrors and seeding readers go on serving the other collections, also after a restart. [The
design](../finishing-takedowns.md#what-a-pointer-says) has the options.

**Test.** `test_a_takedown_whose_edition_never_arrives_darkens_only_what_it_took_down` and
`test_a_pointer_names_the_links_that_have_changed_since_the_editions_before_it` in `tests/client/test_dark_mirrors.py`.

**Cost.** The pointer's format gains two fields. Another collection matches the filter by chance: one in 10,000 after one change,
and one in twenty after ten. Previews, descriptions and the anthology stay dark, and so does a whole gateway, whose searches quote
every entry.

**Failed attempts.** At first a reader applied the filter to a link that had been replaced, of which it says nothing
(`pointer_spares_a_replaced_edition_that_was_taken_down`). A tester found that. Such a link is now dark while any newer edition is
lacking.
