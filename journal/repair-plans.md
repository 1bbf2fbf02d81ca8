# Repair plans

A check repairs by itself only corruption in a download or a mirror's copy. Every other repair is a plan that a person confirms.

Before, `--repair` undid edits and removals, even on a schedule, unless it found a sign that the owner wanted them. The signs were a random mark beside each
folder, serial numbers on links, and a list of the links that a passing check had seen. Each was added for one bug, and five ways past them were still
open. One could not be closed: a home and a working folder that are restored together look as if the edit had never been accepted.

## Decisions

| question | answer | rejected |
|---|---|---|
| What is a code? | A hash of the record, and of each file's size, date, change time and shared versions. Nothing is stored while a plan waits. | A stored plan, which a backup would bring back. |
| Why does it work only once? | It also covers the date of the path's last confirmed repair. | The state alone. A file that is deleted again has the same state, so a script would bring it back for ever. |
| What does a plan include? | Corrupted files. An edit or a removal is included only if it is named. | Everything, since a person who confirms a repair of rot may overlook a redaction. |
| How does the page choose files? | Each file also has its own code. | One code for all that was found. A file that keeps changing would then block the repair of every other. |
| Does a plan need a flag? | No. Every check prints it. | Printing it only with `--repair`, which costs a third reading of the collection. |

## A repair that waits

A confirmed repair that waited for a seeder looked only at its own home, and so undid an edit that another home had accepted meanwhile. Now the consent lies beside
the files, as a note in the repair's working folder (`archive/consent.py`). Any home that accepts those files, or gives out a version that is new to it, deletes
the note, and the repair goes ahead only if it is still there.

This is the marks turned round. A mark forbade, so one that was lost, restored or could not be written let a repair through. A note permits, has a random name
that only the running repair knows, and can be deleted on a full disk. Changing the accepted files' change times was rejected too, since a removed file has
none, and neither has FAT.

A home that cannot delete the note has its acceptance or share refused. A
confirmation that comes after the acceptance is the later decision, and stands.

## When publishing changes the record

A record used to take only new files from later links, so that a service which restarted could not hide a truncated file. But a person who corrected a file
and published it was then told that the current edition was damaged.

Each link now notes whether a person issued it: at a terminal, or through a daemon, which never issues a link unasked. The record follows such a link, and the
next check lists what it took as `accepted`. The links of unattended commands still only add files. A command that has `--json` or no terminal marks its request
`unattended`, since a nightly script that published through a daemon used to count as a person, and so hid a truncated file.

That bit was later replaced by [amendments](baselines.md).

## Memory

Without a daemon, `verify` loaded the home's records twice for each path, and Python's collector stays off until a node runs. The command now loads them
once, and turns the collector on. Each collection below was shared, and had one file of 8 kB. The machine was busy, so the processor times are rough.

| collections | peak memory before | after | processor time before | after |
|---|---|---|---|---|
| 50 | 54 MB | 48 MB | 2.4 s | 2.0 s |
| 500 | 1,120 MB | 50 MB | 36 s | 13 s |
