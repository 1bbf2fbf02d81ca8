# A gateway neither gives nor opens lasting links

**Found by.** The independent review of a58953ad.

**How it showed.** A visitor cannot copy a lasting link, or open one that was cited.

**Cause.** `cite` and `resolve` are not among the reading room's methods, and its page has no controls for them.

**Fix.** A visitor may call `cite`, which only joins what it is given, and a `resolve` that reads only editions that are held and
on offer. Every refusal is the same, so a withheld collection looks like one that was never listed. The page shows **Copy lasting
link**, and its search box opens one.

**Test.** `test_a_visitor_can_open_a_lasting_link_into_a_catalogue_on_offer` and the test after it, in
`tests/client/test_citing.py`.

**Cost.** Each lasting link that is opened reads its catalogue's edition, on a queue of its own.

**Failed attempts.** The daemon's own `resolve` could not be offered, since it follows any catalogue that it is given.
