# After a crash the bookmark led to a neighbour, and live tokens stayed in files

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** After the daemon was killed, another account listened at its address. `bookmark.html` then took
Chromium to that account's page, which could ask for links. While the daemon ran, the bookmark held an unspent token. So
did `run/open.html` if no browser read it, and the browser's profile held a token that admitted any tab. If two links were
clicked before the browser had started, the second overwrote that file, and the first link was lost.

**Cause.** The files redirected without knowing who would answer. A bookmark and a reload each need some credential, and
theirs lasted as long as the daemon.

**Fix.** No file sends the browser to the page until the daemon has shown that it is the one that answers
(`daemon/bookmark.py`). The bookmark holds no token. It asks the daemon to write an address into a private file with a
name that it has just drawn, which nobody else can do. `open` writes a file of its own for each click, which first asks
for a hash of its token. These files are deleted when their address is spent, after two minutes, and at each start and
stop. Each tab has its own token, stores it only while it is being unloaded, and the token ends 30 s after the connection.

At first a tab whose connection had ended stored no token. Firefox closes the connection before it unloads the page, so
every reload there ended the tab. The token is now stored in either case. It expires all the same.

A tab whose connection breaks now also replaces itself with a notice at a `blob:` address, so reloading it asks nobody.

**Still open.** The Back button, the browser's history, and a tab that was discarded or restored still lead to whoever holds the port.
That page gets no link and no live token, but it can ask for a link. A service worker would not help, since the browser takes its updates
from the same address. Framing the page in the bookmark's file was weighed and not built. It would not cover the address that
`lanternfish page` prints, and every local file could then frame the page.

**Test.** In `tests/cli/test_page_neighbours.py`, in Chromium:
`test_after_a_crash_no_file_leads_to_the_neighbour_who_has_taken_the_address`,
`test_the_bookmark_holds_no_token_and_a_handover_file_goes_once_it_is_used`,
`test_an_address_that_no_browser_took_does_not_stay_in_the_home` and `test_no_live_token_stays_in_the_browsers_profile`.
`test_a_reload_works_in_a_browser_that_closes_the_connection_before_it_hides_the_page` has Firefox's order of events.
`test_an_old_tab_does_not_lead_to_the_neighbour_who_has_taken_the_address` passes for a reload, and is an expected failure for Back.

**Cost.** A tab that is duplicated, that the browser has discarded to save memory, or that is restored more than 30 s after
it was closed is no longer connected, and must be opened again. The bookmark needs a home that can be written to. After an
upgrade, `open` on Linux asks for the daemon to be restarted. The bookmark, `open`, a reload and Back were also
tried by hand in Firefox 153. Safari and sandboxed browsers have not been tried.

**Failed attempts.** None.
