# The browser's history kept a clicked link and the live token

**Found by.** The independent review of e2e0ed49.

**How it showed.** After `lanternfish open LINK`, Chromium's history held the link and the token. So did `run/open.html`
in the home.

**Cause.** Both were passed in the address, which a browser records before the page can change it.

**Fix.** Every address has its own token, which the first tab spends (`daemon/page/tokens.py`). The daemon keeps a
clicked link in memory, and gives it to that tab. The bookmark and the browser's profile still held live tokens, until [a later
fix](bookmark_leads_to_a_neighbour.md).

**Test.** `test_the_browsers_profile_keeps_no_clicked_link_and_its_history_no_live_token`, in Chromium, and
`test_the_registered_commands_work_and_a_link_cannot_smuggle_an_option_in` for the file.

**Cost.** An address opens the page only once. A program loses its token if somebody opens that same address in a
browser.

**Failed attempts.** None.
