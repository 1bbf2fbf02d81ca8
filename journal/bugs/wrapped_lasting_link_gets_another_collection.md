# A wrapped lasting link gets another collection

**Found by.** The independent review of a58953ad.

**How it showed.** A link to `maps-1890` that was broken after `maps` saved `maps`, with status 0.

**Cause.** A name in a link has no length, end mark or checksum.

**Fix.** A new lasting link's letters hold a checksum of its name, path and page (`manifest/link_tails.py`). It is mended
wherever it is broken, also by the space that a browser's field makes of a line break, and refused wherever it is cut. Names
without a checksum are read in every way that their line breaks allow. The catalogue chooses among the readings of a name.
Two that are both listed, two readings of a path, and two different links in one text are refused. `get -` no longer drops
the lines that arrive with a first line that is a whole link.

A link without a checksum that is cut exactly where a shorter name ends is that name's link, letter for letter, so only its
reader can tell. If the catalogue lists a longer name that begins so, the link is refused, with each candidate's checked link to choose from.
A path after an exact link still has no checksum, since people type those. Cut after `box1`, it fetches that folder of the same collection.

**Test.** `test_a_lasting_link_is_refused_wherever_it_is_cut` and the four after it in `tests/manifest/test_citation.py`;
`test_the_catalogue_shows_where_a_link_without_a_checksum_ends` in `tests/client/test_citing.py`.
`test_a_link_without_a_checksum_that_may_be_cut_leads_to_no_shorter_name`, in the same file, has the refusal.

**Cost.** A lasting link is six letters longer, and 0.2.0 refuses the new ones. A name cannot be changed by hand. In prose,
an unchecked path that ends a line is refused if the next line begins with a word.

**Failed attempts.** None was built. A checksum at the end would be cut off with the name, and leave a valid link of 0.2.0.
One over the name alone would let a cut path lead to a folder. We long refused to refuse an old link whose name begins
another, since that would end the citations of `box1` beside `box10`. With the choice in the message, it costs them one more step.
