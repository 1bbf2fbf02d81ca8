# Seven small wrong answers of the daemon and its page

**Found by.** An independent tester of the clients, in the scenes `five_small_wrong_answers` and `page_shows_a_removed_share_and_joins_lines`.

| how it showed | cause | fix |
|---|---|---|
| A second collection of the same name was "changed" and not "new", and its removal was no news. | Sets of names were compared. | Each earlier collection accounts for one. |
| `configure` with `seed` false left a `get --seed` seeding. | It acted only if the setting had been on. | It always acts. |
| `files` called a share's deleted file `saved`. | Only downloads were looked at. | Shares are too, in their own disk's queue. |
| `get --only 'tape[1].wav'` also saved `tape1.wav`. | A name was also read as a wildcard. | It is a wildcard only if nothing has that name. |
| A mirror that could not find its catalogue gave no reason in `list`. | Only the stage `blocked` was passed on. | Every stage is, until there is an edition. |
| The page showed a removed share as "Sharing". | The last answer hid a later error. | The error is shown. |
| Describe joined the lines of a field that nobody had touched. | A one-line field drops line breaks, and so seemed changed. | It is compared with what it showed. |

**Test.** `tests/client/test_small_answers.py`, `test_a_share_that_is_removed_elsewhere_is_no_longer_shown_as_shared` and
`test_describing_a_collection_leaves_a_field_with_two_lines_alone`.

**Cost.** `files` makes one `stat` for each file of a share that it lists, and so waits for that share's disk.

**Failed attempts.** None.
