# A takedown is an edition

## The problem

An exclusion stopped the publisher's own computer, and nothing else. Mirrors learn only from editions, and an edition was
signed only by a publication that succeeded from end to end. So each of these left the file on every mirror:

- **Save** in the page, the API's `exclude`, and `share --exclude`, none of which publishes.
- A `publish --exclude` that was refused for any other reason, such as another disk that was unplugged, or a question.
- Excluding a collection's only file, which leaves nothing to publish.
- `--without` for the last collection, since an edition could not be empty.

`--no-hidden` did not even stop the publisher's earlier link. A collection that was left out went on being served by its
share. And a reader who seeded served the file although it held the edition that had dropped it.

Testers reproduced these with simulated daemons, with real processes and in a browser. Each path had its own patch: a
remembered restriction for the next edition, and a rule that stopped the edition if it quoted an excluded cover.

## What was chosen

**A takedown follows from the restrictions, and is not a request.** Every transaction of the library ends with
`takedown.note`. If the exclusions, the withdrawn content or the list of what was taken back have changed, it compares
them with the files of each listed link, from the home's own records. It adds the links that they touch to the edition's
`taken_down`. So no interface can forget the step, a crash cannot separate it from the exclusion, and a home of an
earlier release takes down at its first start what was excluded there and never published.

The running publication then looks the catalogue up, signs the last edition without those links, and announces it.

- **The record of the last publication stays whole.** Only the served document and its pointer move on. So `--keep`,
  descriptions, lasting names and a publication that is still hashing need no special case.
- **It signs only over its own edition.** If the ring has a newer one, or the home has been restored, it says that
  mirrors have not been told, and a person publishes. Subtracting from somebody else's edition would sign a thief's text,
  and a hidden publisher would have to fetch its own catalogue through its downloading guards. [That was reviewed
  again](known-defects.md#a-takedown-under-a-newer-edition), and the home now says so for every exclusion.
- **`--no-hidden` ends the links that have hidden files when it is stated,** and withdraws their content.
- **A command without a running publication signs nothing,** and says so. It would announce a pointer and exit, and
  mirrors that heard of it would stop serving the whole catalogue without being able to fetch the edition.

**Followers tell a takedown from a correction by a counter.** Each entry has a random `id`, and `takedowns`, which changes
whenever one of its links is taken down. A seeded download remembers both from each followed catalogue that listed its link
when it was requested. It stops if the link has gone, and its entry has gone too or has another count. That also works for
a follower that never saw the edition in between, which is the usual case.

## Options that were rejected

None of these was built. They were rejected by argument.

| option | why not |
|---|---|
| Sign in each code path that excludes | There were five paths, and the bugs were the paths that had been forgotten. |
| Remove the collection from the home's `listings` | `--keep` would need a second list to bring it back, and so would its description and its lasting name. |
| Count a takedown as a publication, with the next `number` | It would refuse a pending publication after hours of hashing, and the page's own request, whose `kept_from` names the number. |
| Publish the rest of the collection under a new link | That reads the folder, so it can be refused or hang. |
| Treat a stored "no hidden files" as an exclusion | The page has always stored it, and the list of hidden names has grown. An upgrade would have taken down collections for a `.bak` file, unasked. |
| A public list of withdrawn hashes | Anybody could confirm a guessed file, and a stranger's catalogue could censor other archives. |
| Followers stop at every replacement | Adding one file would end all the volunteers' seeding. |
| Followers poll their catalogues | A seeder's lookups would show which catalogues it follows. |
| The collection's key in the home as its public id | That key is a hash of the folder's path, against which a guess at a hidden publisher's user name could be checked. |
| An id of four bytes | Two of 40,000 entries would share one in about one catalogue of six. Six bytes make it three in a million. |

## What went wrong

- A collection whose only file was excluded refused every later `--keep`. The model found that. It now stays out.
- A command does not see the daemon's transfers, and so missed the override by which a folder was listed inside an excluded one. Any
  exclusion elsewhere took that folder down. That was found by reading.

## What it costs

- A mistyped pattern that matches a published file takes its collection off every mirror, until the next publication.
  Mirrors delete nothing. Followers who heard of it stay stopped until their owners resume.
- An exclusion that withdraws content reads every listed link's record before it is committed. For 300 collections of two files
  that took 0.15 s of processor time with a connection for each, and 0.024 s with one connection (one run each, on a busy machine).
- `publish --exclude` may sign two editions, one without the collection and one with its correction.
- The counter is per collection. A follower that misses both an `--end-edition` and an ordinary correction stops
  seeding a link that was only replaced.
- Redacting a file by editing it is a correction, and stops no follower. An exclusion, `--without` or `--end-edition` does.
  At first only listed and allowed links counted, so a file that was deleted, published and only then excluded stayed with the followers.
  A tester found that. Now a replaced link counts too, and its takedown changes only the entry's counter.
- Releases before this one call a lasting link with an id mistyped.
- `taken_back.py` was meant to go. It stays, as the memory of folders that were left out and of links that were ended.

## Tests

`tests/client/test_takedowns.py` has each way in, with a mirror and a follower. `tests/cli/test_takedowns.py` has the
terminal, Python and the page. `tests/model/test_takedowns.py` adds faults.
