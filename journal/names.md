# Names

**The problem.** The code had a vocabulary of its own: entries, editions, meetings, mailboxes, feeds, outlets,
fleets. Nearly each stood for something that Tor, QUIC or BitTorrent had already named, so a reader who knew
the field had to learn it twice. "Guard", "consensus" and "authority" were in no document. "Link" and "share"
each had three meanings. `directory`, `rendezvous` and `swarm` mixed the code of several roles in one flat
folder, so the names of files did not say what runs on whose machine.

**The choice.** The field's word wherever there is one, and otherwise a plain description. Packages are divided
by role, and the import linter holds the roles apart. The lab is no longer installed. Earlier entries in this journal
have been updated to the new words. This table translates those in old commits.

| before | now | whose word |
|---|---|---|
| entry | guard | Tor |
| edition of the relay list | consensus | Tor |
| directory, office | authority | Tor |
| council, sitting | voting, voting round | Tor |
| census, roll, speed gauge | reachability tester, known relays, bandwidth scanner | Tor |
| follower, mirror, registrar | directory client, directory cache, relay publisher | Tor |
| meeting | rendezvous point, or the rendezvous circuit to it | Tor |
| mailbox, courier | introduction circuit, introducer | Tor |
| a seeder's record | descriptor | Tor |
| spares, reserve | circuit pool, preemptive circuits | Tor |
| channel | connection | QUIC |
| feed, outlet | download connection, upload connection | |
| supplier, roster, fleet | peer state, peer list, connection pool | BitTorrent |
| worktable, assembly, hurry | request table, partial piece, endgame | BitTorrent |
| share link | share URI | BitTorrent's magnet URI |
| intent | resume data | libtorrent |
| lane, share | flow queue, fair rate | fair queueing |
| allowance | token bucket; in an acknowledgement, `max_rate` | |
| governor, witness | uplink estimator, neighbour | |
| scouts, alarm | stall recovery, flood alarm | |
| keeper, stock, shelf | piece writer, piece reader, shared path | |
| party | netblock | |

**What kept its spelling.** Bytes on the wire, labels in key derivation (`"lanternfish channel"`), keys of stored
values (`"herald secret"`), and every command, flag, event and JSON field. Changing those would cost users their
keys or their scripts, and gain them nothing. "Announce" stays, because it is BitTorrent's word for the act.
Parcel, chunk and side name things that are our own.

**How we know that nothing else changed.** `python -m lab fingerprint` hashes the bytes, sender, destination and
time of every datagram in a simulated run. It gave the same hashes before and after:

    python -m lab fingerprint yardstick/workloads/smoke.json
    python -m lab fingerprint yardstick/workloads/single-hidden.json --scale 0.25
    python -m lab fingerprint yardstick/workloads/storm.json --scale 0.03

The simulator runs neither the commands nor the daemon. For those, the tests passed, and the package's string
literals were compared: only quoted type names differ.

**What went wrong.** The renaming was done by a script, token by token, which refused to give two names in one
scope the same spelling. It could not see names that are also text. Click names a command after its function, so
the first attempt turned `lanternfish directory` into `lanternfish authority`, and a test caught it. The fields
of `ResumeData`, of a `CatalogueEntry` and of the API's parameters are stored or sent by name, so they are still
called `link`.

**A second reader's test.** Somebody who had read none of it was given only the list of files, and asked for three
places.

| where | the guess | the truth | so |
|---|---|---|---|
| guards are chosen | the module `guards` in `directory/client` | That picks three of six. The six are drawn by `guard_sample` and `path_selection`, beside it | left as it is |
| a cell is forwarded | `forwarder` in `relay` | That only kept the table of circuits. `transit` forwarded | they are now `circuit_table` and `forwarding` |
| a piece is verified | `pieces` in `store` | A method of `Manifest`, called from `fetch` in `swarm/download` | it is now `manifest/verify.py` |

So the first was nearly right, the second had only the folder right, and the third was wrong. The new names have not
been tried on another reader.

**Left as it is.** The three roles of `directory` are layered and not independent, because an authority is also
a cache and a cache is also a client. Likewise `swarm/download` imports `swarm/upload`, because a download seeds.

## The second pass: constants, classes and comments

**The problem.** A review found that private words had grown back, and that comments could be understood only beside
their code. `CHOOSINESS`, `FAR_FROM_RESTED` and `Witness` were typical names, and "by key" was a typical comment.

**The choice.** A name must be clear without its module, and a constant's name gives its unit. Those three names are
now `DELIVERY_WEIGHT_EXPONENT`, `ACTIVE_SOURCE_THRESHOLD_S` and `AvailabilityCheck`. A comment is a full sentence that
names its subject. The protocol's message names, such as KNOCK and GAUGE, stay, because the specification and the
counters of dropped messages use them. Their comments now say what each one asks for.

**How we know that nothing else changed.** The three fingerprints above were the same at 283a40c, before the renaming,
and at 4f12b3f, after it. For each commit that changed only comments, the syntax trees were compared without docstrings.

**What went wrong.** A script again did the renaming. Running it twice renamed a variable twice and merged two of
them, which broke the probing of outbound-only relays before the change was committed. The fingerprints have no such
relay, so only the tests could have noticed. The script also could not see methods that tests replace by name, or the
source text that `lab/experiments/switches.py` edits.

## Testing the prose on strangers

Readers who had never seen the project were given 40 comments and 20 names from `src/`, drawn at random, with neither
their code nor their module. They wrote down what each meant, then read the code, and counted a vague or half-right
answer as wrong. The aim was 36 comments and 18 names.

| attempt | after | comments | names |
|---|---|---|---|
| 1 | rewriting the comments, and a first renaming | 36 | 12 |
| 2 | renaming about 1,400 more of the 3,400 public names | 37 | 10 |
| 3 | no further change, but each name was given with its module's path | 35 | 18 |

**Nine comments in ten are understood. Names pass only with their module.** The second renaming removed names such as `K` and `write`, which told the
reader nothing. What remains is names whose topic a reader gets right, and whose detail needs the module: for example,
who polls whom in `MAX_UNANSWERED_POLLS`. Most of the names and comments that misled a reader have since
been changed.

Three other readers had only the README and docs/. All described correctly what is and is not protected. Each was asked
where to change three behaviours, and **none found all three**. The first and the third found two. The second found one
at once, and another at the second try. Each miss was a missing or misleading row in the architecture's table, now mended,
but a table of this size cannot list every behaviour.
