# Another account on the machine could take over the page

**Found by.** The independent review of e2e0ed49.

**How it showed.** While the daemon was stopped, another account served the page's port, and one reload of an old tab
installed its service worker. When a later daemon got the same port, the worker took the new token and shared a private
folder.

**Cause.** The page's origin was `http://127.0.0.1:PORT` at every start, and a browser keeps what an origin has given it.

**Fix.** The page never uses an origin twice (`daemon/page/origin.py`). Its host is one of 16 million loopback addresses,
drawn at each start. Where only 127.0.0.1 is loopback, as on macOS, it is a random name under `localhost`, and the daemon
also holds the port at ::1, where browsers look first. At 127.0.0.1 the daemon answers programs, and serves no page.

**Test.** `test_a_worker_that_was_planted_at_the_port_never_sees_a_later_page`, in Chromium.

**Cost.** A tunnel to the page must forward the page's own address. Older versions of Safari may not resolve names under
`localhost`; nobody has tried it on a Mac.

**Failed attempts.** None. A name under `localhost` on every system was rejected, because Python cannot resolve one on
Debian, and existing scripts use the address that `page` prints.
