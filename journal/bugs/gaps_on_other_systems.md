# Four gaps on Windows, on macOS and with sandboxed browsers

**Found by.** This was not recorded. The four were listed as [known gaps](../../docs/systems.md#known-gaps). The emptied file in
the first was found by the developer who wrote the tests.

**How it showed.** The first three have been reproduced on Linux, with imitations. Nothing has run on real Windows or macOS.

1. On NTFS, a collection with both `LONGNAMES` and `LONGNA~1` in one folder may never finish downloading. If `LONGNA~1` is an
   empty file, the result was worse: the download counted as saved, although `LONGNAMES` had been emptied.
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

**Fix.** The wrong answer is fixed: after creating the empty files, the store refuses to save if another file has become empty.
Otherwise all four are open. These are the likeliest fixes.

1. Before the first write to a file, refuse the download if its name leads to a file that the folder lists under another of the
   collection's names. To save both, create the names that look like short names first, so that NTFS chooses other aliases.
2. Open long paths one folder at a time, relative to a descriptor (`dir_fd`).
3. Translate the names in the bag's lists with `to_disk_file_name` before validating, near where percent signs are translated.
4. Write the file, still for its owner alone, in a folder that the browser may read, such as the snap's own.

**Test.** The first three have strict expected failures in `tests/archive/test_gaps_on_other_systems.py`. Each test passes without
its imitation.

1. `test_a_file_is_saved_beside_one_whose_short_name_it_has` adds one alias to the in-memory disk, and shows both outcomes.
   `test_a_download_is_not_saved_once_an_empty_file_has_truncated_another` fails without the refusal.
2. `test_a_path_of_more_than_1024_bytes_is_saved` makes `lstat`, `mkdir` and `open` refuse long paths.
3. `test_a_bag_with_a_substituted_name_can_be_shared` uses the real substitution of Windows's names.
4. **There is no test.** The refusal comes from the sandbox's policy, and the tests have neither a sandboxed browser nor an
   imitation of one. A stand-in that refused the file would only repeat our assumption.

**Cost.** One more `stat` for each file, at the end of a download that has empty files.

**Failed attempts.** None. No other fix has been attempted for any of the four.
