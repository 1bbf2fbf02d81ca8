# A PDF with an uneven page tree showed the wrong page, and a long one lost its end

**Found by.** The developer who let the page read PDFs by ranges.

**How it showed.** If a node had an empty subtree and a larger one, the pages between them were shown under their neighbours' numbers.
Pages beyond 10,000 were left out without a word.

**Cause.** A node with as many children as pages was taken to have only pages. Every page was laid out at once, and browsers limit a
document's height.

**Fix.** `isPageAtItsIndex` in `static/sandboxed/ranges.js` proves a page's number from all its siblings on the nearer side, if those
cost at most 2 MB. That covers small files, and reading from either end. After a longer jump it looks for a subtree among the
siblings that have arrived, those in object streams, and those with the four shortest lengths. Any subtree brings back the full walk.
Only the pages around the current one are laid out, so there is no limit.

That search is a guess: after a long jump in a large file, the two subtrees go unnoticed if each takes as many bytes as a page's
dictionary. So it no longer vouches for the number. A page that was reached in that way is marked as not checked, and one button opens
the document again with every number proved. It is opened again because PDF.js keeps each page that it has found, in two caches.

**Test.** `test_an_empty_subtree_shifts_no_page`, `test_a_number_that_is_too_dear_to_prove_is_marked_until_the_reader_has_it_checked` and
`test_every_page_of_a_very_long_document_is_reached_at_any_zoom`, in `tests/cli/test_pdfs.py`.

**Cost.** A jump costs up to 2 MB more, and all the object streams that hold pages. Beyond a few thousand pages, the scroll bar spans
only a part of the document. The mark also appears in sound files with a flat tree, since nothing cheap tells them apart.

**Failed attempts.** Checking every sibling was rejected. Two such files can differ only in two dictionaries that may lie anywhere, so a
proof for the middle page of a scanned book costs half of the file, which the reader's guide promises to avoid.
