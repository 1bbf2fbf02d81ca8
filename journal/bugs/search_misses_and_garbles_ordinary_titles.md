# Search was wrong for some Turkish, Polish, Norwegian and Hindi titles, and `--set` garbled pasted text

**Found by.** An independent tester of the clients.

**How it showed.** `lodz` did not find "Łódź", and a Hindi word found unrelated titles. `--set` signed a replacement character in place of a soft hyphen
or a direction mark.

**Cause.** Unicode normalisation leaves some letters joined to their marks. A query was cut into unrelated words at each vowel sign. The command cleaned its
arguments as if it were about to print them.

**Fix.** Five more letters are folded, the parts of an Indic word must match as one phrase, and those three characters are kept.
The index still ignores which vowel signs a word has, as it ignores accents.

**Test.** `test_search_finds_only_the_right_title_in_other_languages` and `test_soft_hyphens_and_direction_marks_are_kept_but_control_characters_are_not`.

**Cost.** None.

**Failed attempts.** None.
