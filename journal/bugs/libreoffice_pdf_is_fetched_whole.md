# A PDF from LibreOffice is fetched whole

**Found by.** The independent review of a58953ad.

**How it showed.** The first page of a file of 41 MB cost all of it.

**Cause.** Its pages share one list of resources, all of which PDF.js loads.

**Fix.** The loader stops at a list of pictures and forms, and each is loaded when it is drawn (`static/sandboxed/ranges.js`). Those
that a page's contents name are asked for together beforehand, to save round trips.

**Test.** `test_pages_that_share_one_list_of_pictures_cost_only_their_own` in `tests/cli/test_pdfs.py`.

**Cost.** Three more patches to fit at each update of PDF.js. The contents of a page with pictures are decompressed twice. Fonts and
patterns in a shared list are still all loaded.

**Failed attempts.** Cutting the list down to the names in the page's contents was rejected. Forms and patterns may use the page's list,
so their pictures would have vanished in silence.
An independent tester of the page found that a picture with a blend mode in a nested form went blank, because PDF.js overlooks forms that
have not arrived. Until the whole file is there, every page is now drawn as if it blended.
