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

That left four faults, which are also fixed:

- With a few free inodes, SQLite could not create its journal, and did not say why. The library now tries to create a few
  files itself after such an error, and reports a full disk only if that fails too.
- Once its node ran, a share, a publication, a mirror or a seeding download failed if a lock, the folder of hashes, the key or
  the new link could not be stored. Each of those steps is now repeated every 30 s (`Client.wait_out_full_disk`). Exclusions
  have been recorded by then, so a request with exclusions waits too.
- `stop` said that a daemon which waited to start "was not running", and that daemon started once there was room. Such a
  daemon may have no room for a socket, or even for its home, so it takes a name that needs none
  (`system.name_this_process`), by which `stop` and `status` find it.
- A second attempt printed a `RuntimeWarning` for each coroutine of the first. The driver now closes those that never ran.

**Test.** `test_a_relay_whose_disk_is_full_at_its_first_start_waits_for_room`, `tests/cli/test_full_disk.py`,
`tests/client/test_full_home.py` and `tests/system/test_named_processes.py`. The names have not been tried on macOS.

**Cost.** A script that relied on the refusal now waits. Of the commands that wait to start, `status` shows only a daemon.

**Failed attempts.** At first a `share --exclude` waited too, which exclusion_forgotten_silently noticed. An owner who
stopped it could have believed the exclusion recorded. Such a command is still refused. `--no-hidden` was overlooked: after it had waited
and been stopped, the next `share` gave out the hidden files again. The daemon that `open` starts waited too, unseen, so
`open` hung and left a process that `stop` could not end. Both are refused again, and so is a start at login.

An independent tester found two faults in the wait for a link. It kept the files' earlier hashes, so a file that was deleted to make
room stayed in the link. Reading every folder again at each attempt was worse in two ways: a file that was added during the wait
failed the request, and three waits read 3.2 GB for a collection of 800 MB, since no hashes could be cached. A folder is now read
again only if one of the files that were hashed has gone or changed. If a file has been added as well, the request still fails.
An edition that dropped a collection waited too, while that collection was still served. It now [fails
instead](dropping_edition_waits_on_a_full_disk.md). A command with `--without` is also refused at its start, as was intended.
