# Four gaps on Windows, on macOS and with sandboxed browsers

**Found by.** This was not recorded. The four were listed as [known gaps](../../docs/systems.md#known-gaps). The emptied file in
the first was found by the developer who wrote the tests.

**How it showed.** The first three have been reproduced on Linux, with imitations, and the first and third under Wine. Nothing has run on real Windows or macOS.

1. On NTFS, a collection with both `LONGNAMES` and `LONGNA~1` in one folder may never finish downloading. If `LONGNA~1` is an
   empty file, the result was worse: the download counted as saved, although `LONGNAMES` had been emptied. Two such folders
   were saved as one.
2. On macOS, a collection cannot be saved if a path, with the destination and the staging folder, exceeds 1,024 bytes. The
   download reports this.
3. On Windows, a BagIt bag with a name such as `why?` is called invalid. It can be seeded, but not shared as a new collection.
4. On Linux, a sandboxed browser, such as a snap, may be unable to read the file that `open` sends it to. Open the address that
   `lanternfish page` prints instead.

**Cause.**

1. NTFS can give a long name a short alias, and the store takes two names for two files. Each write then spoils the other file.
   Empty files are created after the last verification, so nothing noticed what that truncates.
2. A manifest allows paths of 2,048 bytes, and the store gives whole paths to the system.
3. The `bagit` library looks for the names in the bag's lists, while the disk holds their substitutes.
4. Other users can read a browser's arguments, so the page's token is handed over in a file in Lanternfish's home folder. By default, that
   is under a hidden folder, which a sandbox may close to the browser.

**Fix.** The wrong answers of the first are fixed, and so is the third.

1. The store refuses the download if a name that could be a short one leads to something that its folder does not list under that name. It looks
   when it finds damage, and before it saves. It also refuses if creating the empty files has emptied another. Open: such a collection cannot be saved on that disk.
2. Open. The download is refused with the system's error, and nothing wrong is saved.
3. A name in a bag's lists is looked for under its substitute, if that exists.
4. Open. On a terminal, `open` prints the address too.

**Test.** All are in `tests/archive/test_gaps_on_other_systems.py`. Each expected failure passes without its imitation.

1. `test_a_download_is_refused_if_one_name_is_the_short_form_of_another` and `test_a_download_is_not_saved_once_an_empty_file_has_truncated_another`
   fail without the refusals. `test_a_file_is_saved_beside_one_whose_short_name_it_has` is the strict expected failure.
2. `test_a_path_of_more_than_1024_bytes_is_saved`, a strict expected failure, makes `lstat`, `mkdir` and `open` refuse long paths.
3. `test_a_bag_with_a_substituted_name_can_be_shared` and the test after it use the real substitution of Windows's names.
4. `test_a_browser_that_cannot_read_hidden_folders_reaches_the_page` is the strict expected failure. Its browser is a stand-in that refuses hidden
   folders, so it only repeats our assumption about the sandbox's policy. No sandboxed browser has been tried.

The first and third were also run by hand under Wine, before and after their fixes, with Wine's own short names.

**Cost.** One more `stat` for each file, at the end of a download that has empty files. A collection with short names that contain `~` has their
folders listed at its end, and whenever damage is found.

**Failed attempts.** For the first, we substituted the `~` of such names, as forbidden characters are. `LONGNA~1` then has a name of its own. But Windows
allows such names, and old archives are full of them: a folder with a real `LETTER~1.TIF` could no longer be shared, since the file was sought under its
substitute. These were not attempted:

1. Saving both names, by creating the short ones first. NTFS draws a new alias at each rename, so that order would have to hold for every
   partial download, repair and update, and only real NTFS could show that it does.
2. Opening long paths one folder at a time, with `dir_fd`. That would change every call that reads, renames, links or deletes a user's file, for a system on which
   nothing has been run, in place of a refusal that loses nothing.
4. Writing the file where a snap may read it. The desktop chooses the browser, so that folder would be a guess, and the page's token would lie outside the
   home, where the daemon does not delete it.
