# A browser's proxy could answer for the page

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** The page's address is new at each start, so a proxy exemption for 127.0.0.1 does not name it. With that
exemption alone, Chromium sent nothing to the proxy, because it exempts all of loopback by itself. When it was also told to
proxy loopback (`<-loopback>;127.0.0.1`), the bookmark and `lanternfish open` loaded the proxy's page, with an unspent token
in its address.

**Cause.** The browser was sent to the address without knowing who would answer.

**Fix.** [The same as for the bookmark](bookmark_leads_to_a_neighbour.md). A proxy on another machine cannot give the
daemon's answer, so the browser stays on the private file, which says what to exempt.

A proxy on the same machine that is told to carry loopback does reach the daemon, which cannot tell it from a browser. On
Windows and macOS, `open` passes the address itself, and relies on the browser's own exemption. A program should call
127.0.0.1, as [the API's document](../../docs/api.md) does, because curl and Python exempt nothing by themselves.
None of these is a way in for somebody who merely holds a port: in each, the owner has told a program to send its loopback
traffic through a proxy, which then acts for that program. On Windows and macOS the address comes from the running daemon
just before it is opened, holds no link, and its token ends with that daemon.

**Test.** `test_a_proxy_from_which_only_the_usual_address_is_exempt_gets_no_link_and_no_token`, in Chromium.

**Cost.** None.

**Failed attempts.** None.
