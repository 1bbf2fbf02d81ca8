# A model-based test of the daemon

## The problem

Two reviews in a row found defects that lost or published a person's files. Nearly all of them needed three to six
ordinary steps in an unusual order: share, exclude, restart, publish. Tests that are written by hand cover the
orders that their author thought of, and the author of the code thinks of the same ones. The storms in `tests/promises`
choose their faults at random, but they run real processes, and manage only a few requests a second.

## The design

`tests/model` is a Hypothesis state machine. It drives one daemon through its API on the simulator's network, with real
folders. The model was written from the guides and `docs/api.md`, before its author had read the code that it checks. It knows
only what the daemon's owner knows: which files they made, and which requests were confirmed.

| scene | steps |
|---|---|
| `sharing` | share, publish, exclude, lift an exclusion, invalid requests and bags, add, edit, delete, rot, verify, a damaged database |
| `reading` | get, select, update, abandon an update, work in the download, verify, hostile editions, a seeder that leaves |
| `mirroring` | mirror two catalogues into one folder, shrink the disk, subscribe, work in the mirror, publishers that lose files or leave |
| `everything` | all of these in one daemon |

Every scene can also pause, resume, remove, wait, kill the daemon and damage its cache. Three requests in eight carry a fault:
a disk that is full before or just after the confirmation, or a kill after a given number of the daemon's disk jobs.

After every step, five invariants must hold.

1. **No file is lost.** No two files in the model have the same bytes, so every content that was once visible on the owner's disk
   must still be somewhere on it. The only exception is a mirror's copy of a file that a running publisher has.
2. **No excluded file can be fetched.** This is checked after every disk job, and not only after every step.
3. **Every link is served, or reported as broken.** If all of a link's files are there, a notice is no excuse for not serving it.
4. **A refused request changed nothing** that the API shows.
5. **A confirmed request survived:** the daemon's transfers, pauses, rules, selections and subscriptions are the model's.

It also checks that editions are never mixed, that `saved` and `intact` are true, and that a repair undoes no edit without asking.
