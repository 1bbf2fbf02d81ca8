# A hidden link was later served publicly

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `hidden_link_is_later_served_publicly`, a stopped daemon had an unfinished public request for a
folder. The folder was shared as hidden, and the daemon's next start served the same link publicly.

**Cause.** A home's kind was worked out from the transfers that it had at the time, and a command checked the stopped
daemon's transfers only if the command itself was public.

**Fix.** Public or hidden is stored in the home, as an empty file named `seeds-public` or `seeds-hidden`. Everything that
seeds takes its role lock first, and is refused there if the home is of the other kind. The first link to be issued
or seeded decides. A home from an earlier release takes the kind of the transfers that its daemon has begun, or else of its latest
links, and is hidden if they differ. Only its owner changes the kind, by renaming the file.

**Test.** `tests/client/test_public_or_hidden.py`.

**Cost.** A home that has seeded one way refuses the other, even when it has no transfers, until the file is renamed.
That includes `get --seed` in a public home, and a public command in an upgraded home that has a hidden link.

**Failed attempts.** Checking the stored transfers in both directions passed the scene. But once the hidden share had
ended, `--public` served the same link publicly, and a home that was upgraded in the middle of the scene still leaked.
