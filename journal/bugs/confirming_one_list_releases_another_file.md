# An excluded file went out under another name, and nobody was asked

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `confirming_one_list_releases_another_file`, confirming an unrelated list ended the watch on a
renamed file. In `copy_of_newly_matched_file_goes_out`, a file that a wildcard had only just begun to match was copied
into another collection. In `excluded_symbolic_link_is_published`, the target of an excluded link was published. In
`left_out_folder_is_published_after_renaming`, a new folder took the name of one that had been left out.

**Cause.** The review asked only when it recognised a sign that an excluded file had moved, and each attack found a move
without a sign.

**Fix.** Once anything has been excluded in a home, a request gives out only files that were in the path's previous link
with the same name and content, or that the owner has confirmed. The condition is permanent, and damage to the record
sets it. The signs, and the record of where excluded files were, are deleted. The question names every file, because its
code confirms them all. A hash of an agreed list is kept until its link is issued, so a command that was killed is not
asked again.

**Test.** `tests/client/test_confirming.py` has all four scenes.

**Cost.** One more step for every added or edited file, for ever, in a home that has excluded anything. That includes
lifting an exclusion, and sharing a folder again after `remove`. An owner who is always asked may stop reading the list.
Unattended scripts in such a home need `--all-new-files`, and then have no protection against a renamed file that was
never given out. A file whose date alone has changed is read once more. The library gains optional fields, and its
format version is unchanged.

**Failed attempts.** Five rounds of better signs: see [asking first](../asking-first.md).
At first the hash of an agreed list outlived a failed edition, and the model-based test found it used for a later one. It
now lapses with the next edition.
