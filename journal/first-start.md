# Invitations, settings and descriptions

## The problem

People who tried c5145e2 as newcomers were stopped at once: the first start printed a message about `--network FILE`,
and the page could not take that file. Those who got further saw a folder's name and one line of text for each
collection. An archivist added folders one at a time, was never asked to back up the key, and met a form of 75,000
pixels when updating 201 collections. These choices were made by argument, except where there are figures.

## Invitations

| question | options | chosen, and why |
|---|---|---|
| What is handed out? | A short link to a web server that has the network file; a TOML file; or a link that holds everything | The link. Fetching a file would show the reader's address to one more server, and need it to stay up. The file is only text around the link, so there is one parser. The link states its own length, because e-mail wraps and quotes long lines. |
| How is its sender known? | A signature; the network's digest; or a hash of the whole invitation | The hash. A newcomer has no key to check a signature against, so a fingerprint must be compared in any case. The network's digest alone would let anybody attach their own catalogues to a trusted name. |
| How does a daemon run without a network? | A small second server that hands over to the daemon; or a client whose node is made later | The second. Transfers already knew how to wait, for the monthly limit. The page keeps its address and token, and the whole API answers from the start. |
| Where is the network kept? | In `library.db`; or in `network.toml`, as before | In the file, which relays and earlier releases read too. It is written inside the transaction that adds the catalogues. A crash between the two leaves the network alone, and joining again completes it. |

A second invitation can never move a home, since every share would then be announced to a stranger's relays.
`join --leave-network` does that, from a terminal, with the daemon stopped. The price is that an invitation made after
an authority was replaced counts as another network for those who joined earlier.

## Settings

Settings are one row of `library.db`, and the client adopts them where it adopts transfers. A limit given by a flag, in
the environment or in `settings.toml` outranks the stored one, and the API refuses to change it. The alternative, that
the latest change wins, would let a click undo an administrator's limit until the next restart.

## Covers

- *Name a file in the collection, and fetch it to show a card.* The catalogue stays small. But a page of 20 cards would
  need 20 rendezvous, each of several seconds, and would tell 20 seeders what had been searched for.
- *Have the browser shrink the picture.* That needs no library, but the commands and CSV files could not have covers,
  and nothing would tie a cover to a file that may be excluded.
- **Put a small JPEG in the catalogue.** Chosen. It costs a dependency, Pillow, which only publishers import. Covers
  share 2 MiB, so they get smaller as a catalogue grows.

`python -m lab.benchmarks.descriptions --collections N` at a3d6b79, one run each, with a load of 9 on 32 cores. Each
collection has a cover and 50 files. The times are the processor's, and those of an edition include simulating the
network.

| collections | edition | of which covers, in base64 | first edition | preview of one change | second edition | search with a filter |
|---|---|---|---|---|---|---|
| 200 | 2.6 MB | 2.4 MB | 9.0 s | 0.4 s | 1.6 s | 3 ms |
| 1,000 | 3.5 MB | 2.2 MB | 56 s | 2.1 s | 7.7 s | 5 ms |

So covers make such a catalogue ten times larger, and a subscriber fetches all of it for each edition: by calculation
15 s at 1.4 Mbit/s. A cover is made again only if its collection has changed.

## What an edition may quote

An exclusion used to concern only links. A cover and a `bag-info.txt` put a file's content into the edition as well, so
they follow the same two rules as a link. They are read only through the collection's manifest, which has no excluded
file. And an edition stops being served once a file that it quotes is excluded. What the owner typed is stored apart
from what the bag said. Otherwise a field would outlive the exclusion of its bag, or a typed title would be lost at the
next edition.

## What is new

The publisher could date each collection in the catalogue. Instead each reader compares an edition with the one that it
held before. That needs no change of format, works for catalogues of earlier releases, and is right for a reader who has
missed several editions.

## What went wrong

An outside attack found two leaks within minutes of the first version.

- **The key's backup was protected by its path.** A second backup made the first one shareable, and so did renaming a
  folder. The key is now recognised by its content.
- **`keep` started from the last signed edition.** Asked while another request was still being hashed, it brought back a
  collection that the other had left out. Starting from the unsigned request would instead publish a list that its owner
  had stopped on purpose. So `keep` is refused until that request has ended.
