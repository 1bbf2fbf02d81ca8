# The arguments that a bug cannot be fixed, read again

A model that wrote none of these arguments read each one, and looked for the assumption that it rests on. Nothing was built or measured, and
the new figures are calculations. Most of the arguments show that a fix has a price, and not that there is none, so their bugs still have a
fix left to try. The first to try are the replay filter, the list's date in `rekey`, and the mirror's reserve, since they change no protocol.

| bug | the argument assumes that | verdict | a design that escapes it and its price, or why it stands |
|---|---|---|---|
| [A flood lets a CREATE be replayed](bugs/a_flood_flushes_the_replay_cache.md) | A relay can remember only 65,536 cells, so a flood uses up a key faster than lists replace it. | Escapable | Keep a Bloom filter for each onion key, never clear it, and replace the key before it fills. 16 MiB hold 14 million cells, or 39 hours of the measured flood. It costs that much memory and disk for each of two keys, more on faster relays, and up to 1% of honest CREATE cells must be made anew. It has since been built within the relay's memory, and lets a flood cause an outage at fast relays. |
| [So does a power cut](bugs/replays_are_forgotten_at_a_restart.md), or [a dead disk](bugs/full_disk_forgets_replays.md) | A relay acts on a single message, before its disk has recorded it. | Stands in this protocol | The relay restarts in the same state either way. A cookie escapes, and is needed only from an unclean start until the next key, so it costs a round trip for about a quarter of an hour. Users of 0.2.0 lose the relay for that long. |
| [A relay that is off keeps its onion keys](bugs/onion_keys_outlive_ten_days.md) | Its disk alone must be enough to use them again. | Escapable | Encrypt the saved key under a secret that is split among the directories, which erase their shares after ten days. A restart then needs a majority of them, and their backups must omit the shares. Keeping keys only in memory costs a quarter of an hour at each restart. It stands for a running relay without lists, which must keep its key or stop. |
| [A restored directory serves its old list](bugs/damaged_colleague_confirms_a_restored_directory.md) | It cannot tell that it was restored, and must resume unattended. | Stands for snapshots | No answer from equally old nodes can tell it. An ordinary backup could be recognised by a home's stamps, and then wait for all its colleagues or its operator. That costs one command after a restore, and nothing after a restart. |
| [Users stay on an abandoned list](bugs/users_stay_on_an_abandoned_list.md) | They judge only signed lists, which can be withheld and shown later. | Escapable | A user who meets a later date with a lower counter asks a majority of directories to sign a nonce with their current header. That cannot be stored for later. It costs a new message, and shows them the user's address. One hostile and one restored directory could abuse it. |
| [Floods hold up whole lists](bugs/list_queue_shows_other_users_polls.md) | The list must come through the flooded queue. | Stands for that queue | Askers look alike, so no order helps. But a list is signed, so the network file could name web servers that carry it. They would see a newcomer's address, and somebody must run them. |
| [No guard listens on port 443](bugs/reader_with_only_port_443_may_have_no_guard.md) | The relay that the reader reaches must be its guard. | Escapable | A directory, which such a reader must reach anyway, forwards the encrypted link to the reader's own guard. An attacker cannot join that set by listening on 443. But a provider can then steer readers through a directory, which sees their guards and timing, and carries all their traffic. |
| [Delayed CREATE cells show a guard](bugs/one_address_delays_every_create.md) | A flood can delay a guard's cells outside the queue too. | Stands | Hiding that needs every cell to be held to a fixed schedule, and a larger flood would show as loss. The evidence is thin, though: four runs, with 8 hits by the queue, 5 without it and 2.6 by chance. The queue may still make the search cheaper. |
| [A reconnecting stranger takes a seeder's places](bugs/reconnecting_stranger_takes_a_crowded_seeders_places.md) | All who have a link are alike. | Stands for public links | The stranger can do whatever a crowd of readers does. An owner could give known readers a secret each, with a reserved part of the uplink. That needs a new kind of link, and lets the seeder recognise them. |
| [One user shuts out others at its IPv4 address](bugs/sim_one_relay_fills_link_table.md) | A neighbour's place must come out of the address's 128 links. | Partly escapable | Add a few places beyond those, lent for two minutes to the best proof of work, with their own circuits. None of the 128 is cut. It changes the handshake, and a hoarder with more processors still wins, since nothing else tells the two apart. |
| [Barely quiet circuits delay quiet ones](bugs/slowed_downloads_pass_for_quiet_circuits.md) | A relay admits more circuits than it could serve at a cell a second. | Escapable | No scheduler can serve them all, but admission could reserve that cell for each. Three fifths of the uplink are about 300 circuits at 5 Mbit/s, and 3,000 at the promise's 50. Slow relays would carry far fewer circuits, and idle ones could fill them. |
| [False reports of delay](bugs/many_addresses_hide_or_deepen_a_queue.md) | All evidence comes from neighbours. | Escapable, but by no vote | Time probes that expire at the provider's first router. They cross the modem, and no neighbour can pad or forge the answer. Routers limit or omit such answers, and each system needs its own code, so the vote would remain as the fallback. |
| [A repair takes a mirror over `--disk`](bugs/repair_takes_a_mirror_over_its_disk.md) | The mirror is full, and the damaged file is kept whole. | Escapable for ordinary rot | Leave a reserve, repair in place if the file has no second hard link, and keep only the bytes that differ. Keeping only damaged pieces already met the test's limit. It costs the reserve, and a command to rebuild the damaged version. It stands once the damage exceeds the reserve. |
| [A snapshot of the whole disk](bugs/whole_disk_snapshot_goes_unnoticed.md) | Every witness is on that disk, or forgets within hours. | Escapable | Directories keep each home's signed count of withdrawals under a pseudonym, and are asked through a circuit. They would see when it starts and withdraws, their storage needs a defence, and serving waits for them. A withdrawal that was never sent is still lost. A TPM's counter would do on real hardware. |
| [A neighbour takes the page's address](bugs/bookmark_leads_to_a_neighbour.md) | The port is free once the daemon stops, and the browser cannot tell who answers. | Escapable | Let the system's service manager hold the socket, which takes an administrator once. Or serve HTTPS with a certificate that only this account holds, which must be installed in each browser. |
| [`rekey` with a second copy of the master key](bugs/two_rekeys_in_one_minute.md) | A generation comes from a clock, and `rekey` works offline. | Escapable for new keys | Take it only from a list that is newer than the one that the directories held when the command began. A later key then outranks every earlier one. `rekey` needs the network and up to ten minutes. Keys that a fast clock has already dated remain. |
| [Refusals go unanswered in a large network](bugs/one_source_spends_everybodys_answers.md) | A refusal needs a message from the flooded relay. | Partly escapable | The previous hop could report BUSY by itself after a few of its link's round trips in silence. That depends on nobody else's traffic. It is slower than an answer, and loss would cause false refusals. |
| [A burst demotes introduction circuits](bugs/a_burst_demotes_introduction_circuits.md) | One circuit carries all of a point's introductions. | Partly escapable | Keep two: one carries the best bids at under a cell a second, and stays quiet, and the other takes the rest. It doubles those circuits, and a stranger who outbids the readers still delays them. |
