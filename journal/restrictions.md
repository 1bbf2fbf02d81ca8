# A restriction stands by itself

## The problem

One request both withdraws and gives out. Testers found three kinds of leak in that.

- A restriction was lost when its offer was refused, unless it touched a file that had gone out already.
- A pattern that was refused as a mistake had been committed.
- Each way of withdrawing recorded another fact, so a renamed folder or a returning file went out unasked.

## What was chosen

A restriction has two steps, and the offer decides neither.

1. `first_withdrawal.py` reads only the home, so no disk can hold it up. It stops what the records show to be concerned, and skips what is plainly a mistake.
2. If the offer is refused, `restrictions.py` reads the folders, judges each pattern alone, and commits the valid ones. An accepted offer commits them itself.

Every collection that is left out, or has a link ended, gets one mark. What it has ever given out is in its record already, by name and content, so the mark costs
no reading and works for a folder that has gone.

## Options

None of these was timed. They were judged by argument, and by the scenes in `tests/client/test_restrictions.py`.

| option | outcome |
|---|---|
| Withdraw a departed collection's content from the whole home, as an exclusion does | Rejected. All bags have the same `bagit.txt`, so leaving one out could stop the home's mirrors of every other archive's bags. The mark only raises a question. |
| Sample a dropped folder's files, as `--without` does | Rejected. It stops at 2,000 files, and finds nothing if the folder was renamed first. |
| Record every pattern for a pending edition in step 1 | Rejected. The home has only fingerprints of a pending edition's files, so a mistyped pattern would look accepted. |
| Keep a refused request's patterns for any path | Rejected. `share ~ --exclude Documents` is a mistake, and would bar everything in that folder for good. |
| Review the offer as if its restriction were an earlier request's | Not done. It would delete `unreviewed` and `before_first_withdrawal`. But a home's first exclusion would then ask about the new files in the same command, which scripts have been told that it does not. |

## What went wrong

Step 2 at first reviewed only the folders that had a pattern. A copy in another collection then looked as if the request did not give it out, and that collection
was taken down too. The test of naming such copies found it.
