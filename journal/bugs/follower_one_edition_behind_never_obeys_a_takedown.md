# A follower that was one edition behind never obeyed a takedown

**Found by.** A tester of mirrors and takedowns.

**How it showed.** A reader seeded a link before it had fetched the edition that listed it. It went on seeding after every later
takedown.

**Cause.** A download's sources were sought once, in the editions held at the request, so that a stranger could not list a link
later in order to silence its seeders.

**Fix.** Each followed catalogue that did not list the link is asked once more, when its next edition arrives. It becomes a source
if that edition lists the link, and was signed before the request or the download has no other source. Downloads of the first
releases, which have no sources, get them in the same way.

**Test.** `test_a_follower_that_lacked_the_edition_with_its_link_obeys` in `tests/client/test_restrictions.py`.

**Cost.** A followed catalogue has one chance to claim a link that no other lists, and could then stop its seeding, which the
owner is told of and can resume. Each seeded download stores a number for each followed catalogue until then. If the home's next
edition has already dropped the link, nothing shows that it was ever listed.

**Failed attempts.** Looking up all followed catalogues at each `get --seed` would close that gap. It was rejected by argument:
whoever handed out the link could then see which catalogues its reader follows.
