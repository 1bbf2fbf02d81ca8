# A repair undid an edit that another home had accepted meanwhile

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** One home waited for a seeder, to undo an edit with `verify --repair`. Another home accepted that edit. The
repair then put the earlier version back, and the edit was only in `replaced`.

**Cause.** A repair looked for acceptances only in its own home.

**Fix.** Wherever there is a `.lanternfish` folder, an acceptance is also counted there, under the destination's lock. A repair
that may undo edits makes that folder before its check, and compares the count before it moves anything.

**Test.** `test_a_waiting_repair_does_not_undo_an_edit_that_was_kept_meanwhile`, in the case "accept in another home", and
`test_a_repair_notices_an_acceptance_that_comes_just_after_its_check`.

**Cost.** A file of a few bytes in `.lanternfish`. `verify --repair` makes that folder even if it finds nothing to repair. A
user who cannot write there accepts only for their own home, and another user's repair then keeps the edit in `replaced`.

**Failed attempts.** At first, acceptances were counted only while a repair's scratch folder existed, which is not until its
check has ended.

**A gap in that fix.** Any error in writing `name-HASH.accepted` was ignored. After a passing I/O error or a full disk, the
acceptance succeeded, and the waiting repair undid it. Such an error now fails the acceptance, unless the folder is read-only or
not the user's to write to (`test_an_acceptance_that_a_repair_could_miss_is_refused`). So `--accept` may need a free block on the
collection's disk. A user who may not write to the working folder still cannot stop another user's repair.

**The same gap in the notes of consent (K1).** The [notes](../repair-plans.md#a-repair-that-waits) that replaced that count ignored every
error again. Now an acceptance or a share is refused if it cannot read or delete a note about its files, and names the note
(`test_a_home_that_cannot_stop_a_waiting_repair_confirms_nothing`).

**A `.lanternfish` further up, which the account may not even list.** Refusing there outright would let any account's private download folder block
every share below it, for good. So a repair also holds a lock on one byte of the path that it repairs, and an account that finds the folder closed tests
that lock. It is refused only while the repair lives (`test_a_closed_working_folder_stops_only_what_a_living_repair_concerns`). The lock names no files, so
the refusal covers the whole path. Windows cannot lock a folder, and a network disk does not pass a folder's lock on, so there the repair itself gives way.
On a network disk, and off Linux, it replaces nothing while its `.lanternfish` is closed to accounts that the files are open to, and says which folder to open
(`test_on_a_network_disk_a_repair_needs_a_working_folder_that_the_files_users_can_list`). The fetched pieces are kept for the next confirmation. On Windows only a folder
that is its owner's alone is recognised, and not one whose access list merely names fewer people. Letting consent lapse after a minute was rejected unbuilt, since it
leaves that minute open, and a large file takes longer to verify.
