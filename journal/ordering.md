# Ordering the work when relays are full

## The problem

When relays are the limit, every download gets about the same share of them. A short download therefore queues beside
long ones, and an early one is slowed by everybody who comes later. In `duel-busy` at c5145e2 the slowest downloads
were the earliest ones from hidden seeders, at 2.5-2.9 times the ideal, and their last fifth was as slow as their first.
