# The first version of the notes of excluded files withheld and gave out the wrong ones

**Found by.** An independent tester of the fixes to moves and exclusions.

**How it showed.** A new folder got another collection's patterns because it had little but the licence, or had an empty file. A copied part
missed them because its own files were larger. Pages with blank margins passed for excluded ones. A renamed collection stopped its script at
each finished draft.

**Cause.** A part was judged by its share of bytes, three samples were taken for proof, and the notes under the old name counted as those of
another collection.

**Fix.** A part has several common files, not all of them licences and the like. Samples prove a large file only with its date, and an empty
file proves nothing. A file that a collection has excluded itself may move within it.

**Test.** The tests from `test_a_licence_brings_no_exclusion_to_a_folder_that_has_little_else` onwards in
`tests/client/test_excluded_files.py`.

**Cost.** Pages that agree in every sample raise a question. Two common files with other names, such as logos, still bring
the patterns for later files.

**Failed attempts.** None.
