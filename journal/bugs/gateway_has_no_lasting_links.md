# A gateway neither gives nor opens lasting links

**Found by.** The independent review of a58953ad.

**How it showed.** A visitor cannot copy a lasting link, or open one that was cited.

**Cause.** `cite` and `resolve` are not among the reading room's methods, and its page has no controls for them.

**Fix.** Open. The daemon's `resolve` cannot be offered as it is, since it follows any catalogue that it is given. A
visitor's would have to read only the catalogues on offer.

**Test.** `test_a_visitor_can_open_a_lasting_link_into_a_catalogue_on_offer` in `tests/client/test_citing.py`, an expected
failure.

**Cost.** None.

**Failed attempts.** None.
