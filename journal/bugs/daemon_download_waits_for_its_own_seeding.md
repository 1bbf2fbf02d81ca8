# With one `seed` relay, a daemon's download and its seeding waited for each other

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

These bugs came with [the claims on relays](own_guard_meets_public_seeder.md).

**How it showed.** In a network of three relays, one of them on the `seed` side, `get --seed` in a daemon never received
a byte from a public seeder. In a network of eight with one `seed` relay, a daemon with a download that nobody seeded
never began to share, so two users who each wanted the other's collection would have waited for ever. And a download
whose home seeded through every `seed` relay opened too few connections to a hidden seeder, if it knew a public one too.

**Cause.** The daemon builds spare circuits before the download has opened its folder. Choosing their rendezvous points
claimed the seeding guards, and the only relay was kept free only for a download that had begun. For such a download it
was kept without limit. A download that knew a public seeder built all its spare circuits for that seeder.

**Fix.** A node that may download keeps the only `seed` relay free for as long as it has no whole copy to offer, and
otherwise for 20 s, in which a download that needs the relay claims it. A download that cannot meet its public seeders
builds spare circuits for its hidden ones.

**Test.** `tests/client/test_small_networks.py`, and
`test_a_download_that_cannot_meet_a_public_seeder_makes_full_use_of_a_hidden_one` in `tests/onion/test_seed_guards.py`.

**Cost.** With one `seed` relay, a share begins up to 20 s later in a daemon that may download. If the download's public
seeder is away for those 20 s, the share takes the relay, and the download waits and says why.

**Failed attempts.** None.
