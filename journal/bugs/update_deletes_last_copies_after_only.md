# An update deleted complete files if a part of their edition had been saved

**Found by.** The independent review of a58953ad, on real processes.

**How it showed.** A reader saved an index with `--only`, and fetched most of the rest. `get --update` then deleted twenty verified tapes
that the new edition had dropped, without a word.

**Cause.** The swap moved the earlier edition's staging folder aside as a mere record, with its draft inside, and `EditionUpdate.finish`
deleted it. The code that keeps a draft's complete files ran later, and found no draft.

**Fix.** A complete file in a draft is a user's file, unless the user discards it. The swap leaves a draft where it is, as an unfinished
download that the update has taken over. Only `retire_draft` removes such a draft, also one that an earlier release had moved aside. It
knows content by size and root, where the earlier code went by the root alone.

**Test.** `test_complete_files_are_kept_although_a_part_of_their_edition_was_saved`, the three after it, and
`test_a_power_cut_at_any_step_loses_no_last_copy_beside_a_saved_part`, in `tests/store/test_unfinished_editions.py`.

**Cost.** Disk space. Small files that arrived only because they share a piece with a chosen one are kept too, if the new edition lacks
them. The staging folder's format is unchanged.

**Failed attempts.** None was built. Retiring the draft inside the swap was rejected, since the draft must outlast an update with `--only`,
whose later `get` still needs its pieces.
