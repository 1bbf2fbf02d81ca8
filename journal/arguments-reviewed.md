# The bugs that were said to have no fix

## The problem

Thirteen bugs that lose, leak or mislead were left open with a reason why nothing could close them. Most reasons had one form: two histories
leave the same evidence, so whatever is right in one is wrong in the other. Such an argument is only as good as its list of the evidence, and
[an earlier one](bugs/two_rekeys_in_one_minute.md) had proved false. So a reviewer that had written none of them, a model like their authors, tried to refute each.

Each was attacked in three ways. Is there evidence that the argument overlooks? Could the program make such evidence beforehand? Could it stop and
ask in both histories, at a price that people would pay? The review read the code and the expected failures at fc2e646a. It measured nothing, and
the figures below are those of the bugs' own entries.

| bug | the reason | what follows |
|---|---|---|
| `another_homes_repair_undoes_an_accepted_edit` | falls | fixed, but on Windows and between computers |
| `schedule_undoes_a_redaction_that_kept_its_date` | falls as a proof, stands as a choice | a limit |
| `moved_downloads_rot_is_given_out_again` | falls as a proof, stands as a choice | a limit |
| `download_meets_at_a_former_guard` | falls as a proof, stands as a choice | a limit |
| `two_rekeys_in_one_minute` | stands, but the command claimed too much | a limit |
| `whole_disk_snapshot_goes_unnoticed` | stands | a limit |
| `restored_publisher_signs_with_a_revoked_key` | stands for a snapshot only | a limit |
| `accept_records_rot_in_a_download` | stands, but for the label | a limit |
| `sim_sleeping_seeder_shows_itself_to_a_directory` | stands | a limit |
| `people_who_seed_and_download_share_relays` | stands | a limit |
| `wrapped_lasting_link_gets_another_collection` | stands | a limit |
| `damaged_colleague_confirms_a_restored_directory` | stands | a limit |
| `corrected_collection_leaves_a_download_waiting` | stands for bare links | a limit |

[The known issues](../docs/known-issues.md#limits) state the limits for users.

## Edits and rot

### [`another_homes_repair_undoes_an_accepted_edit`](bugs/another_homes_repair_undoes_an_accepted_edit.md)

**The reason.** An account that may not list a `.lanternfish` folder cannot see a repair's note there. To refuse whenever such a folder is closed would block
every share below it for good. Besides, a person ordered the repair, and the edit is kept.

**It falls.** The note is not the only possible sign. Both accounts can open the collection itself, and the kernel tells either whether the other holds a lock on
it. Such a lock writes nothing, and ends with its process, so it blocks a share only while a repair really waits. That a person ordered the repair is no excuse, since
another person accepted the edit later, and the later word counts everywhere else. Nor does the kept edit help an account that cannot open the folder where it is kept.
The lock is now taken and tested.

### [`schedule_undoes_a_redaction_that_kept_its_date`](bugs/schedule_undoes_a_redaction_that_kept_its_date.md)

**The reason.** An edit in a download that keeps size and date looks like rot. The edit is kept in `replaced`.

**The two do not always look the same.** A write moves the change time, and rot on the medium does not. But the sign is missing on FAT, and a `chmod`, a backup by hard links or a
mirror's own links move it too. It also moves when a faulty program or a bad restore writes the wrong bytes. [It was
built](files-in-doubt.md#signs-of-a-write), and then no test outside the kernel could show that rot is repaired.

To ask in every case is possible too. But an unattended mirror would then stay damaged until somebody answers, and whatever is visible in a download is promised to be a verified file of
its collection. Against that stands an edit that somebody took pains to disguise, in a copy of another's collection, which is set aside and reported. The choice stands.

**The second hard link is a choice too.** There the date has moved, so the edit is recognised. A running seeder restores its own name all the same
(`unless_linked` in `store/pieces.py`), because the edit may have been meant for the other name, and readers would be left without the file. The edited inode is never written to, and
keeps its other name. So no byte is lost, and only one of two names goes back.

### [`accept_records_rot_in_a_download`](bugs/accept_records_rot_in_a_download.md)

**The reason.** After a copy without dates, a rotten file has other bytes and a new date, as an edited one has.

**It stands.** That all the other dates have moved too proves nothing: `sed -i` on every file does the same. A new inode for the folder only shows that a copy was made, and people
edit their copies. The size of the difference says nothing either, since a corrected digit is one bit. What does not follow is the label. The program need not choose between the two
histories, and so must not say "edited". With "edited or damaged", the answer is true, and a person decides.

### [`moved_downloads_rot_is_given_out_again`](bugs/moved_downloads_rot_is_given_out_again.md)

**The reason.** There is no sound record to compare with.

**That is true only of a home that never had the file.** Release 0.2.0 refused the moved download, since it kept every download's hashes for good. The record is missing because it is now erased, so that
whoever seizes a home cannot confirm what it once fetched. A salted or keyed record does not escape that: whatever lets the home recognise a file lets its captor do so too. A record that travels with the
files would mark them as ours wherever they go. For an anonymous network the choice is right. The answer is not false either: the new link is true to the bytes, and a first check says only `recorded`.

## Restores and keys

### [`whole_disk_snapshot_goes_unnoticed`](bugs/whole_disk_snapshot_goes_unnoticed.md)

**The reason.** All the evidence has gone back with the disk.

**It stands.** The clock, the boot's id and the age of the saved list all show a gap, but the same gap as when the machine was switched off. To hold every share after every gap would end unattended
restarts, which are promised. A counter in a TPM goes back with a virtual machine's snapshot. A witness on the network is the only real way, and the ring [forgets within
hours](bugs/whole_disk_snapshot_goes_unnoticed.md). The directories could keep a count, but would then store something for every stranger, and learn when each hidden seeder starts. A catalogue's mirrors are such a witness
already, while one is online.

### [`restored_publisher_signs_with_a_revoked_key`](bugs/restored_publisher_signs_with_a_revoked_key.md)

**The reason.** The same.

**It stands only for a restore that leaves no trace.** After an ordinary restore, the home knows that it is a copy, and that its key may have been replaced. So it now asks before it signs on the ring's silence, and advises a `rekey`.
After a snapshot it knows nothing. Followers do know, but they announce nothing, and if they did, a publisher could count and watch them. The note of generations beside the master key knows too, but that key is meant to be locked away.

### [`two_rekeys_in_one_minute`](bugs/two_rekeys_in_one_minute.md)

**The reason.** Nothing tells of an unused key that was made with another copy of the master key.

**It stands.** A fresh list would correct a clock that is behind, but needs the network while the master key is connected, and does nothing if the other clock was ahead. A generation far in the future only moves the race, since the
other computer would have done the same. A revocation by name needs the name. But `rekey` said that readers would reject "an earlier key", which it cannot know. What it knows is the date that it has given the new key, so its notice now names that.

### [`damaged_colleague_confirms_a_restored_directory`](bugs/damaged_colleague_confirms_a_restored_directory.md)

**The reason.** Every witness that answers is as old as the directory.

**It stands.** The list's date shows that it is old, but a network that was wholly off for that long has the same date, and must start again by itself. Waiting for more relays was built, and stopped a healthy network for good.
Users may hold a newer list, but a newcomer reaches none of them without a list. What a newcomer gets was truly signed, is the newest that anybody reachable has, and was replaced within 25 s of the relays' return.

## Addresses

### [`download_meets_at_a_former_guard`](bugs/download_meets_at_a_former_guard.md)

**The reason.** An emptied home on a mount point has lost all the evidence.

**Evidence could be kept, or made needless.** The list could go to the user's state folder on another volume. But a home is given its own volume so that it can be encrypted or carried away, and the list would then stay behind in the clear. In a
container, nothing else lasts. Guards could be derived from the machine's id, but then whoever learns that id knows them, and no new home is ever unlinked from the old. The `seed` relays could be split into guards and meeting points, which needs no
memory at all. That is sound in a large network, but it is a new protocol, and the smallest networks have only one or two such relays. The limit has a free remedy, a folder inside the volume, so the choice stands.

### [`sim_sleeping_seeder_shows_itself_to_a_directory`](bugs/sim_sleeping_seeder_shows_itself_to_a_directory.md)

**The reason.** A dead line and dead guards are the same silence.

**It stands.** The system's word on the link covers a pulled cable, and not an outage beyond the router. Any probe that could prove the line alive shows the address to whoever answers. Asking the guards again after a directory has answered is too late. To ask the user
would leave every unattended seeder dark once its guards have gone. The directory learns an address that asks for a list, as it does from every newcomer, and no link.

### [`people_who_seed_and_download_share_relays`](bugs/people_who_seed_and_download_share_relays.md)

**The reason.** There are more such people than relays.

**It stands.** The count is right: with 40,000 users on 3,000 relays, at least 247,000 pairs share one. If everybody both seeded and downloaded through a single guard, the share would come near that floor of 0.03%. But one relay could then be next to both ends of a transfer, which
the two sides now rule out, and which is far worse than knowing two addresses that it cannot connect. Comparing guards privately leaks them in about ten connections.

## Links

### [`wrapped_lasting_link_gets_another_collection`](bugs/wrapped_lasting_link_gets_another_collection.md)

**The reason.** The cut text is a valid link.

**It stands.** The catalogue does show that `box1` begins `box10`, so the program could stop there. It would then also stop every whole link to `box1`, which is the far commoner history, and those links are in print. The answer is right for the text that was given, and new links have a checksum.

### [`corrected_collection_leaves_a_download_waiting`](bugs/corrected_collection_leaves_a_download_waiting.md)

**The reason.** A link names no owner, so nobody can be believed who says that it has ended.

**It stands for a bare link.** The same name and bytes give the same link on every machine, so it cannot hold a key. Trusting the first seeder's key would let any seeder end the download. Even a true notice would not make waiting wrong, since another seeder may come. A time limit would break the promise
that a download outlasts any absence. A link that came from a catalogue does have an owner, and its reader is told at the next update.
