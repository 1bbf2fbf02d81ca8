# The first seconds

**The problem.** A reader waited 11-12 s for a recording to play, and 6-9 s for each photo. From a cold start, with a
hidden seeder, the first chunk came after 5 s and the first verified piece after 10 s. A piece has 238 chunks, of which
17% are lost on six links, so it waited for about three rounds of repair at 1.3 s each.

`python -m benchmarks.start` prints the figures.
