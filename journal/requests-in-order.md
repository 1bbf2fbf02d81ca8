# Requests in order

**Question.** What should happen when a second request names a download that exists already?

**Answer.** It waits its turn, with its own terms and its own result (`library/rounds.py`). Merging the two needed a record of which request
had asked for which term, and still passed [files and seeding](bugs/failed_get_widens_a_later_partial_update.md) or
[a typo](bugs/typo_still_spoils_the_next_get.md) from one to the other.

## What passes from one request to the next

A request that has saved its files leaves them selected, and leaves its seeding on. Nothing else is passed on, and nothing at all by one that
has failed. The failure is noted beside the download's progress, so that the transaction that accepts the next request can pass over it at once.

Since a failure now costs a request its place, a download waits for room in the home where it used to fail and be tried again.

## The id

| option | why not |
|---|---|
| A counter | A restored home [counts up to the same number](bugs/waiting_command_takes_a_restored_homes_old_result.md). |
| A random name beside the counter | Programs that give `round` to `follow` would keep that bug, and the daemon would have two ways to find a request. |
| **`round` itself, raised by a random step of up to 2^24** | Chosen. Existing programs gain the fix, and a later request still has the higher number. It stays below 2^53 for a billion requests. |

A transfer's first round is 1, since the transfer's own id is random. It remembers the results of its last 64 rounds.

## Options that were rejected

- **The latest request wins.** That loses a choice that was confirmed.
- **A request that covers the running one takes its place.** A `get --seed` would then seed at once, instead of after a plain `get` that is
  still running. But the earlier request would depend on the later one's success, which is merging again. `remove` the download to change its
  terms at once, which keeps what it has fetched.

## Deleted files

A saved download's files are counted in the background (`client/tasks/saved_copy.py`), and one that lacks some is shown as a part. Calling it
missing would have taken away playback and updates from somebody who had only deleted a file on purpose. Folders' dates would be cheaper to
watch than every file, but FAT does not keep them. So all downloads together look for at most 500 files a second. Counting
them all at each start delayed the daemon's first answer by 3 s for 100,000 files, so a large download's first count waits its turn too.
