# A command that first starts on a full disk exits instead of waiting

**Found by.** The independent check of the promises.

**How it showed.** In the storm over whole machines (seed 40007 at be7f61bf), a directory had been set up again from its key,
and its disk filled a second after its start. It exited with "Cannot use the home folder", and did so again at each restart
while the disk was full. The message advises another home, which would not have the key.

**Cause.** Any error during a command's start ended it, even one that can pass. On a really full disk, `relay`, `daemon`
and `share` failed to write their key or database, and without a free inode all five long-running commands failed to
make the folder `run`.

**Fix.** If a full disk keeps `relay`, `directory run`, `daemon` or a transfer from starting its node, the command reports
`waiting` at the stage `disk`, and begins again every five seconds (`cli/full_disk.py`). Once the node has run, it is
never started again. All five were also tried on a tmpfs without free blocks, and on one without free inodes.

**Still open.** With a few free inodes, but too few, `daemon`, `share` and `catalogue publish` exit with an error. Either
SQLite cannot create its journal, and does not say why, or a seeding lock cannot be created once the node runs.
`catalogue publish` also exits if its node starts but the edition cannot be stored. `stop` says that a daemon which waits
to start "was not running", and that daemon starts once there is room. No fix for these has been attempted. The first and
the last have expected failures in `tests/cli/test_full_disk.py`.

**Test.** `test_a_relay_whose_disk_is_full_at_its_first_start_waits_for_room`, and `tests/cli/test_full_disk.py`.

**Cost.** A script that relied on the refusal now waits. A command does not answer `status` while it waits to start.

**Failed attempts.** At first a `share --exclude` waited too, which exclusion_forgotten_silently noticed. An owner who
stopped it could have believed the exclusion recorded. Such a command is still refused. `--no-hidden` was overlooked: after it had waited
and been stopped, the next `share` gave out the hidden files again. The daemon that `open` starts waited too, unseen, so
`open` hung and left a process that `stop` could not end. Both are refused again, and so is a start at login.
