# Commands that started together each drew their own guards

**Found by.** The independent review of e2e0ed49.

**How it showed.** Six first `get` commands in one home showed its address to twelve relays. A home should know at most
six on a side.

**Cause.** Each process read the saved state once, drew what was missing, and overwrote the others' draws.

**Fix.** Guards and lanes are saved under the database's write lock before they are used, and only if no other process
has changed them. A process that comes second discards its draw and adopts the saved one. The same holds for every later
replacement.

**Test.** `tests/runtime/test_saved_guards.py`, with
`test_commands_agree_on_guards_in_a_home_that_has_never_saved_anything`.

**Cost.** The event loop waits for one synced write whenever guards or lanes change, which is three times on a first
download and rarely afterwards. While the database cannot be written, commands agree through the guards' reserved room (K23).
A home whose disk has taken nothing yet has no such room, and no secret from which to derive a draw. So a draw counts only
once it is saved. Until then a node keeps to those of its saved guards that are left. With none, it says that it needs room, and tries again every
ten seconds. A reader whose new home is full therefore cannot download to another disk.

**A gap in that fix.** At first only a home's first draw had to be saved, so as not to stop a home that was working. But spares had no reserved
room, so on a full disk each start asked six new ones. On a disk that took no write at all, so did each replacement of a guard. The exception is deleted,
and spares have room (`test_no_new_guard_is_used_while_it_cannot_be_saved`, `test_successive_nodes_ask_the_same_spares_while_the_database_cannot_be_written`).
A home that stays unwritable now loses its guards as their terms end, after 40 to 120 days.

**Failed attempts.** None.
