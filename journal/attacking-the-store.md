# Attacks on the rebuilt application layer

## The problem

[One store](one-store.md) was meant to end a class of defects, and its author could not judge whether it had. So
somebody who had not written the code attacked it, on real processes over loopback, and looked for anything that loses,
leaks or misreports data. After the fixes, a new attacker began again. This entry records every round.

| round | commit | findings | lose | leak | misreport | minor |
|---|---|---|---|---|---|---|
| 1 | before 0fc3e6c | 14 | 0 | 8 | 6 | 0 |
| 2 | 5b009dc | 35 | 2 | 12 | 18 | 3 |
| 2, after the fixes | e6f62ca | 5 | 0 | 5 | 0 | 0 |
| 3 | 2c8f69c | 29 | 0 | 13 | 13 | 3 |
| 3, after the fixes | fedc5b2 | 5 | 0 | 3 | 2 | 0 |
| 4 | 3f85e29 to 596f0c7 | 32 | 0 | 14 | 14 | 4 |
| 4, during the fixes | 7607311 to 7a3af36 | 18 | 0 | 12 | 6 | 0 |
| 5 | 6127964 to 6a13b03 | 23 | 1 | 13 | 7 | 2 |
| 5, during the fixes | e2db2e4 to da4dc8d | 8 | 0 | 6 | 2 | 0 |

**No round has come back clean.** The later findings need more unusual steps, but they are no fewer, and about a
third of those in rounds 4 and 5 were gaps in fixes that had just been made.

No finding was a lost or torn write, a request that acted before its commit, or a late callback. Those were the causes
that the rebuild addressed. What remains is of another kind: a rule that guesses what a person meant, or a fact that was
true when it was recorded.

## Round 1

The attacker's notes have not survived, so this list is made from the commits that answered them.

| | what happened | the fix |
|---|---|---|
| 1 | A second `--exclude` replaced the first. | Only an empty pattern ends an exclusion (f5ad820). |
| 2 | Naming an excluded folder lifted its exclusion, and a shell's wildcard names it too. | An exclusion holds in every share above or inside it (7d7b032). |
| 3 | An earlier release's exclusion was ignored until its own folder was shared again. | The same. |
| 4 | After damage, an outer share went on without an inner folder's lost exclusions. | The same. |
| 5 to 7 | A collection was renamed, an inner folder was renamed, or a collection was moved with a link left behind. Each published what had been excluded. | The files that were kept out are recognised (f5f7a82). |
| 8 | A wildcard without quotes made paths to share of all its matches but the first. | Such a list is refused (f5f7a82). |
| 9 | Without the cache of hashes, rot was signed as an edit. | The cache is restored from the link (db38eb3). |
| 10 | An earlier link whose record had rotted died in silence. | It is reported (c2a723d). |
| 11 | Each publication briefly claimed that collections were not served. | e48108c |
| 12 | Removing a share ended the checks of a folder that was still published. | 8b9d4d7 |
| 13 | A refused `share` of two paths left the first one shared. | One transaction (7db4436). |
| 14 | A mistyped `--only` erased the earlier choice. | It is refused before the commit (8e6d929). |

## Round 2

The findings are grouped by cause. Their tests are in `tests/client/test_exclusions.py`, `test_saved_downloads.py` and
`test_checks.py`, and in `tests/library`.

| cause | what happened | the rule now |
|---|---|---|
| Consent outlived its request (6) | A refused request's lifting of exclusions was applied to the next request. A waiver outlasted a new exclusion. An abandoned list was signed over a later edition. A hidden edition was served publicly. An empty pattern dropped an exclusion of the same request. A mistaken `--replace` stayed for ever. | A proposal ends with its request, and a waiver with a new exclusion. A publication knows which edition it follows. |
| A request that could not be met was met in part (3) | A path that could not be shared fell back to its last link, which published hidden files or left out new ones. A refused exclusion killed a bag's link. | The fallback is deleted. The request is refused, and the earlier links stay. |
| Exclusions missed files (6) | A folder ending in a dot; `**/` at the top; a rename before the hashing; a large excluded folder that crowded out the others; patterns of c5145e2; a seeding download of the same files. | What is really hashed is checked, and a seeding download obeys exclusions too. |
| A change was undone unasked (4) | Seeding restored edited and removed files. A repair reverted a published redaction. `get --only`, with and without `--update`, took saved files out of the folder. | Downloads record their files' dates, and mend only rot. A download answers for every file that it has in view. |
| A check had the wrong baseline (5) | A discard or a `cp -r` lost a download's record. An excluded file left the baseline. `--accept` took in rot. An older log hid a newer result. | One edition counts as saved under a name. A baseline only grows, until its owner accepts a new one. |
| A state was not looked at again (5) | A deleted download stayed `saved`. A mirror's rotten copy left its verdict. Sharing found damage, and a later edition ended seeding, both in silence. A stopped `publish` exited with 0. | Each is now reported. |
| Files were lost (2) | A seeder behind a bind mount of a mirror's own copy passed for a witness. Migration deleted any `progress.json` in the home. | One file leaves the copy's folder during the proof. Old files are known by their content. |
| Others (4) | `public=1` from Python made the database unreadable. Two folders of one name swapped descriptions. | A record is decoded before it is committed. Descriptions go by path. |

Two minor findings were documented and not fixed. Removing a share in the daemon also ends that link for a program in
the same home. A collection that is the whole of a disk cannot be repaired. That one has [since been
fixed](bugs/whole_disk_is_never_repaired.md).

The same attacker then tried the fixes, and found three of them incomplete. An edition that changes nothing keeps its
pointer, so publications are now counted. A waiver outlived its share, so it now belongs to one transfer. A seeding
command did not look for another command's exclusions. Two more leaks were in features that had just been added: only
the latest backup of the catalogue's key was kept from being shared, and `publish --keep` undid a `--without` that was
still being carried out.

Two storms on real processes found nothing. One made 24 exclusions on nested shares through 13 kills of the daemon,
though few of its probes were answered in time. The other made 14 updates through 40 to 48 kills, and lost none of 161
contents.

## Round 3

A third attacker had half an hour. Many of the findings were in what had just been added for publishers: `--subfolders`,
`--keep`, `--without`, descriptions and the key's backup.

| cause | what happened | the rule now |
|---|---|---|
| A wildcard meant more than was read | `**` stood for one folder in a whole path, or matched a whole collection unnoticed. A shell's wildcard after `--without` published its other matches. | One function matches patterns against a root. A path directly after `--without` is refused. |
| One folder had two names | After a move behind a symbolic link, old links and a seeding download missed new exclusions, and the new place lacked the old ones. A check by another name began afresh. | A moved folder is not served until it is shared again, and its exclusions follow it. Checks go by the real path too. |
| A second request overtook the first | The first reported success, and its descriptions and its `--without` were lost. | The first ends with an error, its descriptions are kept, and `--keep` is refused meanwhile. |
| Something was forgotten | A waiver released excluded files for good, and so did damage to their record. An excluded file lost its hash, and a collection that missed an edition its description. A baseline missed files that came and went between checks. | Each is kept, and damage is reported. |
| A guard knew one form only | The working key, and a backup on a new computer, could be shared. A folder left out went out inside another. A paused share's link was served by the catalogue. `--accept` took in a corrupt copy, dropped excluded files and hid that a copy was partial. | Each guard covers the other form. |

Seven faults remained. Five were closed afterwards, three of them by [asking first](asking-first.md):

- A file that was put into an excluded folder after the last request was not recognised after a rename.
- A new subfolder took on its neighbours' exclusions only if it had at least two, and they all shared the pattern.
- A first `publish` that had failed was tried again with the folder as it was by then.
- A corrupt copy with the same size and date got a new link. It now counts as corruption until it is touched.
- A new computer took the last edition's fields for typed ones, even if they came from a `bag-info.txt` that had been
  redacted since. It now asks for them again if the collection has changed.

The other two are [kept on purpose](#what-is-kept-on-purpose).

## Round 4

A fourth attacker began on the code of round 3, and went on against each fix as it landed. The tests are in
`tests/client/test_exclusions.py`, `test_checks.py` and `test_saved_downloads.py`, and in `tests/archive/test_descriptions.py`.

| cause | what happened | the rule now |
|---|---|---|
| A guess acted in silence (5) | A new subfolder inherited an empty pattern from its neighbours, or inherited nothing. The fingerprints of early collections were crowded out, or lost to damage. | Inheritance and fingerprints are deleted. A doubt [becomes a question](asking-first.md). |
| The new question missed a sign (10) | A wildcard in a path, a collection's own name, a rotated file, a copy of a file that had changed, a pattern forgotten after damage, an empty pattern meant for one of several paths, an earlier release's pattern, and a list too long to show the private file. | Each is asked about, and the likeliest files come first. |
| One folder or link had two places (9) | Two spellings of a path overwrote each other's rules. A copy, a seeded download or a disk that came back served a link with an excluded file. A move behind a symbolic link ended earlier links and hid rot, or dropped the collection. | A request lists each real path once. Links follow a move. A new exclusion reaches every place that serves the same link. |
| A download was also its owner's collection (7) | Checks ignored what had been published from it, and repairs undid a published redaction. Sharing it signed its rot. Downloading or updating it forgot added files. | Such a path has one baseline, which notes the download and the links that it covers. |
| A check used an old fact (5) | A stale restore passed. A repaired file's new date made its next rot an edit. An acceptance was replayed after a restart. A schedule missed later collections, and failed checks of other paths were not shown. | A check also compares with the latest link, and refreshes dates. Schedules follow their catalogue. |
| A state was not looked at again (3) | A deleted copy stayed saved in a mirror and in a seeding download. A mirror believed its catalogue's sizes. | Both look for their folders. |
| A request was forgotten (3) | A failed publication lost its descriptions and its `--without`. A command ignored a stopped daemon's list, and its hidden links. | The next request builds on an unsigned one. Commands read the daemon's transfers. |
| A guard knew one form only (8) | An empty `--subfolders`, a wildcard after `--csv`, a mistyped exclusion that another folder remembered, another home, a lost or rotten key, a bag's tag file, and a master named as the log. | Each is refused. |

Two storms on real processes, with kills and full disks, broke no promise. The second one's first run did fail, because its script counted as lost a file that it
had overwritten itself. It was replaced by one that excuses only that file.

## Round 5

A fifth attacker used a real browser, the Python interface and power cuts, which the earlier ones had not.

| cause | what happened | the rule now |
|---|---|---|
| Leaving a collection out was not a stored choice (4) | The guide's own `--subfolders` command published it again, also after a move, a copy or damage. | The choice is stored. Listing that folder or a namesake raises a question, and a collection that the last edition did not list counts as new. |
| The page's exclusions were only a draft (4) | A reload forgot a saved exclusion, and the file was served meanwhile. The page could not lift one. The first fix for that also lifted exclusions made elsewhere. | **Save** commits an exclusion at once. An edition that lifts any lists the files first. |
| The question missed a sign (8) | A disk that came back, an editor's backup, a file in a hidden folder, a rounded date, a file excluded since the last request, a namesake's pattern, and one strong sign among 1,200 weak ones. | Each is asked about, except a copy of a file that a wildcard in another collection has only just begun to match. The guide states that limit. |
| An answer covered what its owner had not seen (3) | "I made these changes" accepted losses that came after the check, and nothing named them. | Accepting or restoring from the page covers only what the last check found, and `--accept` lists what it accepts. |
| The master key (3) | `rekey` deleted the only copy when given the home's own key through a bind mount. A power cut brought the key back. A copy with a byte order mark was shared. | Folders are compared by identity, the key is put back if its copy vanishes with it, and the removal is synced. |
| A mirror served its owner's link (2) | It went on serving an excluded file. The first fix skipped every link with exclusions, which told a hostile publisher who had first shared them. | It skips only links that contain an excluded file. The threat model states what that still reveals. |
| A request was misread, or not answered (5) | An empty path in Python, two patterns after one flag, and a cancelled schedule that matched nothing. A program was not told of damage, and one thread ended another's seeding. | The first three are refused. A program gets a warning, and the seeding stays. |
| A word claimed too much (2) | The page called a received file "Downloaded", and a seeder of one file a "copy". | It says "Received" and "sharer". The count itself still includes partial seeders. |

Storms with real power cuts, full disks and lying seeders broke no promise, but none was run after the last fixes (ec0389e). The one with
lying seeders replaced a first version that had failed because it wrongly expected a repair to fail. Nobody has attacked those last fixes.

## What is kept on purpose

- **The last edition goes on naming a file that is excluded later,** until the next one is signed. The file itself is no longer served, and its owner
  is told. Withdrawing the edition would take the whole catalogue offline for one name that mirrors and readers already have.
- **An edited file with a second hard link is set aside and restored** by a seeding download. The edit stays under its other name and in `replaced`.
- **A changed byte with a new date is an edit,** which `verify` reports and does not undo unasked. One of the first attack's scripts makes its damage that
  way in a download named `saved`, and expects a plain `verify` to repair it, so it still fails. With the date kept, it passes.
  Treating a one-bit change as rot would satisfy it, but correcting a 2 to a 3 is a one-bit change too.

## What went wrong

- **Many first fixes were incomplete**, and each attacker showed that within minutes. A fix to this layer should be
  attacked before it is believed.
- **Exclusions by path are the lasting weakness.** Most leaks in all three rounds came from a file that reached a
  request under a name which no pattern covered. Recognising files and following moves narrows that, and does not end
  it. Round 4 therefore [asks](asking-first.md) where it used to guess.
- **Asking did not end the leaks.** It replaced silent guesses by questions, but deciding when to ask is still a list of signs, and each attacker found more.
  Only asking about every new file would close that list, and [that was judged too costly](asking-first.md#the-options).
- **A test's idea of rot had shaped the product.** Several tests made rot by writing to a file, which changes its date.
  To pass them, downloads compared only sizes, and so reverted a correction of one digit. Those tests now restore the
  date, as a failing disk would.
- **[The model](model-based-test.md) found none of these.** It had no renames and no nested shares. A scene with both
  has been added, and at once found two more leaks. It still has no second process and no seeding download.
