# Hung disks

No queue or lock spans two disks, and one watchdog reports long waits without failing them.

## Telling a hang from long work

A job may hash for hours, so its age says nothing.

| option | result |
|---|---|
| A timer around each wait | It was used only for shares, and needed two minutes, since opening a large link is slow. |
| A heartbeat in `LocalDisk` | Not built. SQLite, `os.walk` and the logs do not pass through it. |
| The thread's processor time | Not built. Python can read another thread's only on some systems. |
| **The job's innermost frame** | Built. Every 5 s, the watchdog compares the frame, its instruction and its variables. A queue is silent at the fourth look that finds them unchanged. |

One call that takes over 15 s, such as a very slow sync, counts as a hang until it returns. A job that waits for a lock which a hung job holds counts too,
and then its own path is named.

## Who says so

Each task lists the queues on which it depends, and its reason is computed from those when it is asked for. It therefore ends with the hang. A queue
carries its path, but queues that many folders share stay shared, since [each is a thread](many-threads.md). A path gets its own only after
the common one has hung.

On a frozen ext4 disk, with real processes, `get` named the disk with and without a daemon, a download to another disk finished meanwhile, and both
were saved after the thaw.
