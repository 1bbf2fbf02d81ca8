# A takedown is done once somebody else holds it

## The problem

[A takedown is an edition](takedowns.md), but only a running publication signed it, and it counted as done once the ring had its pointer. The ring forgets a pointer minutes
after its publisher has gone. So an exclusion could reach no mirror, or reach them only as a pointer, which darkened everything. Those who served the files obeyed by
four different rules, and all of them gave up on silent relays after 25 s.

## Who announces it

A takedown has four stages: unsigned, signed, announced and held. A publication that follows one inherits it until it is held. It is held once a named mirror has reported
that edition to the desk, or any mirror if none is named. None of these options was timed.

| option | outcome |
|---|---|
| Start the whole publication again | Rejected. It would serve collections that the owner had stopped serving. |
| A stored transfer that serves only the edition | Rejected. It would hold the catalogue's lock, so the publication with the correction would be refused. |
| A courier, which follows from the stage, and makes way for any publication | Chosen (`client/courier.py`). |
| Count a takedown as held once anybody has fetched the edition | Rejected. A reader passes nothing on. |
| Wait for a mirror in every catalogue | Rejected. A publisher without mirrors could never finish. The home notes whether a mirror has ever reported. If none has, and none is named, the edition is served for 15 s. |

## Who obeys it

Mirrors, gateways, a former publisher and readers who seed all watch the pointer steadily, and none takes less than a quorum. A seeder in a network too small for one takes
all the relays that it can reach. [The earlier design](silence-is-no-answer.md) made do with less so that four dead ring relays would not stop a catalogue. They now do, until
they are delisted.

One exception is a trade-off. A running publisher has listened ever since a quorum answered, so it signs on less, and after a minute even on no answer, unless its own line
has failed. The strict rule was built first. It stopped publications and takedowns whenever four ring relays were cut off, which the fault tests forbid. In exchange, the
publisher can sign over another computer's edition that was stored only at relays which it has not been able to read since. One that starts or resumes still needs a quorum.

## What a pointer says

| option | outcome |
|---|---|
| A signed notice beside the pointer, with positions in the earlier edition | Not built. A mirror may hear the pointer without it, it takes a slot, and somebody must go on announcing it. |
| One of 64 bits for each link, in the pointer | Rejected. One takedown would darken 1.6% of the other collections. |
| A Bloom filter of 64 bits with three hashes, in the pointer | Chosen. By calculation, one link darkens 0.01% of the others, four 0.5%, ten 5%, and fifty 74%. |

The filter is of collections' links, which every holder of the earlier edition knows, so it confirms no guess about a file. Successive changes gather in it until 24 bits are
set, so a mirror that has missed a few is spared too. An edition under a new key has no filter.

## What it costs in availability

| rule | cost |
|---|---|
| A takedown is announced until it is held | A refused command, or a daemon without a publication, stays on the network until a mirror reports. |
| Only a quorum is an answer | Four dead ring relays of eight keep whoever starts from serving or signing until they are delisted. Before, that took five. |
| A seeding reader obeys as a mirror does | It serves nobody for some seconds after each start. If an edition that changed its collection never arrives, it serves nobody until its owner runs `catalogue serve`. |
| A gateway watches its own catalogue | Some seconds after each start. |
| A pointer names what has changed | None. It ends most of the darkness that a vanished publisher caused. |

## What is left

Nothing outlasts the last announcer. A mirror that returns when the publisher and every other mirror are offline serves the earlier edition, and [a former computer signs over
it](bugs/former_computer_signs_over_an_edition_that_nobody_announces.md).
