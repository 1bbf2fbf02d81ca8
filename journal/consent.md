# Only a code or a name lets a change out

## The problem

Release 0.3.0 asked about new files, and only in a home with exclusions. A script answered with `--all-new-files`, which had grown into a yes
to nearly everything. Simulated daemons, and one scene on real processes, showed what a nightly `publish --subfolders holdings --all-new-files` did:

- It published a truncated file, or an unredacted one that a backup had brought back. Mirrors then stopped serving the sound edition.
- It dropped a collection whose folder had vanished, and listed one again that `--without` had taken down.
- It gave out an excluded file that had been moved and edited, although three mechanisms tried to recognise such files.
- On a new computer it signed over an edition that it had just found, without that edition's exclusions.

Whether `verify` accepted a published edit depended on a guess that a person was still watching. And a new computer signed unasked whenever the
relays knew no edition, which is also what they say [during an outage](bugs/publisher_signs_over_an_edition_on_one_relays_word.md), or [in a network of
four](bugs/new_computer_on_four_relays_signs_over_the_edition.md).

## The options

| option | why not |
|---|---|
| Recognise more: truncation, an old version that returns, more kinds of moved file | Each [earlier sign](asking-first.md) was evaded within minutes. A truncated file and a redacted one look the same. |
| Remove `--all-new-files` | An archive that adds scans every night would have to name each. A collection that never had an exclusion has no secret of its own to rename. |
| Ask about edits in every `share` | A bare link is not replaced by a new one, so nobody loses the sound copy. Every service that shares a working folder would stop. Only a listed collection is asked about, since its owner has declared those files finished. |
| Wait longer for the ring before signing | No wait tells "there is no edition" from "its holders are away". |
| **Compare with the last link, and let a difference out only by a code or by its name** | Chosen. Scripts that publish corrections must now name them. |

## The design

The table at the top of `library/review.py` is the whole rule. A guess, in `excluded_files.py`, can only add a file to the question.

- **One question.** It lists the collections that leave, and the missing, edited and new files, with each collection's title and licence, so that two
  swapped boxes do not pass for edits. A terminal and the page show it and supply the code. The question about rot stays apart: its usual
  answer is a repair, and it [was once answered by accident](files-in-doubt.md).
- **An answer is also the acceptance.** `Transfer.accepted` has the edits and removals that were named, and nothing else changes what `verify` expects.
- **A service waits.** A command with neither daemon nor terminal repeats its flags at each start. Refusing it would take a whole archive offline for one
  lost file, so it serves its last edition, and reports `waiting`. It is still refused if it withdraws something, or has new files and no waiver.
- **Left out is remembered** by real path, also for a folder that was never listed. Its files are noted as excluded ones are, so renaming it does not help a script.
- **Signing needs history.** The home records that it made the key before it writes the key, since a failed first publication also leaves one. A restore that
  shows sets a mark, which the next edition clears. Otherwise every file is listed, and only the code answers.

## What was tried, and wrong guesses

- *The table alone closes every leak.* It did not. An edited copy of an excluded file, and a folder that only 0.2.0 had recorded, arrive in a collection that
  never had exclusions. [Any match of a pattern, or a vanished file,](excluded-files.md#the-waiver-needs-no-likeness-to-stop) now stops those.
  Asking about every namesake would stop a script at each `0001.tif`.
- *The kind of request decides whether an edit is asked about.* A script's `share` then gave a new link to a truncated file that `publish` had just refused. The collection decides now.
- *Look for an edition first, and ask afterwards.* That saves one question on a new computer whose edition is still announced. It was not built, since the
  page's preview has no network, and the review would need a second, later form. So the question says that none has been found so far, and one that is
  found before signing refuses the request.
- *Flag every file below a left-out folder, for ever.* Whoever replaced one large collection by its subfolders would have been asked about each later file.
  The mark now lapses for a collection once its owner has let files out there.
- *A service waits at any question.* A script that lifted an exclusion then hung where it used to fail.
- *A hash of all the reviewed names holds the later scan to them.* That also refused a request which an exclusion had overtaken. Each file of the previous
  link now has a stamp of its own, so the refusal can name the lost file too.
- *An agreed list stays agreed until it is published.* That spares a killed command its question. But consent to sign over an unknown history then outlived
  a failed request, and a later script would have inherited it. That consent is now for one request.
- *A share of unchanged files needs no question.* An independent tester left a folder out, and a script's `share` revived the link that had been taken down.
  Such a share now lists every file.
- *The rule would make the code smaller.* It deleted four mechanisms, but the question, the waiting service and the record of history are larger than they were.

## What is left

`--all-new-files` gives out a private file [of which the home has no sign](excluded-files.md#what-is-left). A long list
may go unread. A restore that leaves no sign, such as [a snapshot of the whole disk](bugs/whole_disk_snapshot_goes_unnoticed.md), still signs unasked.
