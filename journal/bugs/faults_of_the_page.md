# The page has several small faults

**Found by.** The independent review of a58953ad.

**How it showed.** "Put first" opens the collection when it is clicked, and hardly changes the speed. Pasting a lasting link to a
page or a moment overflows the stack. A straight apostrophe finds no curly one. The focus is lost after several buttons. `1,5` is
saved as a limit of 15. A TIFF's link lacks its page, and a PDF's password is not given as the reason. A waiting repair shows only
"Checking…". Two messages name a wrong button or a raw pattern.

**Cause.** They are separate mistakes. The first was missed because the tests do not click with a real pointer.

**Fix.** Open.

**Test.** An expected failure in `tests/cli/test_open_bugs_of_the_page.py`. It shows only the apostrophe.

**Cost.** None.

**Failed attempts.** None.
