# One gate

Shares, seeding downloads, mirrors, the home's edition and the gateway each had their own check of what may leave the home, with
three caches. The gateway's missed five cases. Now `library/gate.py` answers one question for all of them: may this collection or
edition go to this audience? The client makes a new gate for each state of its choices.

## Finding the copies

An exclusion names a path, and a gateway asks about a link. These ways of connecting the two were considered. Only the last was built.

| option | a mirror | a download without a transfer | excluded from the folder above | the copy is deleted | the next edition | objection |
|---|---|---|---|---|---|---|
| Ask every transfer for its paths | yes | no | yes | while the transfer lasts | no | |
| Take a folder with the collection's name for a copy | yes | yes | no | yes | yes | Any folder named `photos` would stop a stranger's collection. |
| Search the disk when a visitor asks | yes | yes | yes | no | no | A hung disk would stop the gateway. |
| Record the files when they are excluded | yes | yes | yes | yes | yes | Earlier homes have no such record. |

The first is kept beside the last, for those homes and for copies that arrive after the exclusion.

The recorded content stops only what the home has fetched, unless the copy was being seeded. Always withdrawing it would have needed no
new field, but leaving a licence out of a downloaded folder would then have stopped every share of the user's own that has that licence.
Our first version made no exception for seeded copies, which [broke a promise](bugs/share_seeds_what_a_download_gave_out_and_excluded.md).

## Where it is asked

The design proposed a callback in `UserNode._seed`. Each task must stop in its own way and give its own advice, so each asks the gate
itself, and `tests/library/test_gate.py` reads the source for every call that starts to seed. It also closes the gate, and checks that
nothing is left open.

## What remains

- A catalogue's entry has no hashes. If a collection is withheld only for its content, a visitor's search shows its entry until
  its manifest has first been fetched. Its files are never given out.
- A mirror goes on seeding another archive's signed edition, whose cover may come from a file that the mirror's operator has excluded.
