# The subject or creator that a reader chose stayed in the browser

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A reader filtered the library by a subject. Chromium wrote the subject to its profile. After the daemon
had stopped, it also filled the subject into a copy of the form, which another account served at the page's address.

**Cause.** A browser saves each field with its history entry, unless the field says `autocomplete="off"`. The text fields
said so, but the filters' lists did not.

**Fix.** They say so too.

**Test.** `test_what_is_pasted_or_chosen_in_a_search_reaches_neither_the_profile_nor_a_neighbour`, in Chromium.

**Cost.** None.

**Failed attempts.** None.
