# A quarter of the peak loses a third of itself

## The question

Do the directories, the ring, admission and the hottest seeders hold in a large network that loses a third of itself? One machine cannot
say. It has room for 30 relays at real speeds, of which every user knows nearly all, and its disks never lose unsynced writes.
[The last attempt](whole-peak.md#the-disaster) left a record of only the first minute after the faults, so recovery has never been seen to its end.

The whole peak needs 3,200 cores, and a quarter is the most that can be had for long enough. It has 750 relays, 10,000 users and 2,500 downloads, on
100 machines of 8 cores. At 300 s, when the relays are full:

| machines | what happens | share of the relays' capacity |
|---|---|---|
| 30, with one of the three directories | destroyed | 30.2% |
| 10 | lose their power, and start again after 30 s | 10.1% |
| 10 | cut off from the others for 60 s | 9.8% |

The targets were set beforehand. Every download with a live source finishes, and equals its original. No verified byte on a surviving disk is lost.
Goodput is back at 90% of what the survivors can carry within 60 s. With the outages in the ideal, p95 is at most 2.3.

**A smaller question comes first,** since the quarter can run only once: does `lab machine` come back after a real power cut, which drops unsynced writes?
Ten machines of one core answer that in five minutes.

**So does another,** which the simulator raised. After the loss of half the relays, its downloads gave up many of their new connections, and took over a minute to get them back.
How much that costs depended on the relays' speed, and real speeds need a twentieth of the peak. So two twentieths, with and without the cure, meet the same disaster
at 180 s, on 40 machines for ten minutes.

**A last question** came from the quarter's first minutes: does any of three further designs bring recovery within 60 s? Each needs real speeds too, so each meets the
twentieth's disaster beside an unchanged one, on 80 machines for ten minutes.

## The rehearsals

Ten machines' shares on one computer, and then ten real machines, went through all three faults with 60 slow relays and 20 downloads. All 14 survivors were saved both times, and the two that lost
their power kept every verified byte. Both runs were short of processor time, so their times mean nothing. Reading the report showed that it would wait for ever on the ideal
of a collection that only a reader had kept alive. The quarter had one such collection.

In the simulator, 750 relays were all listed 14 s after the last had started.

## Downloads gave up the connections that they had just built

The simulator had 100 relays at a twentieth of their speed, and 20 downloads. Within 15 s of the faults, nearly all had new connections. But everybody was building circuits at once, so the first rates were
low. The size rule took them for congestion: claims fell to 40%, nearly every download went down to two connections, and the number took 90-110 s to return.

Now a download that loses over half of its connections keeps their number and its claim for 30 s, unless relays refuse its circuits. With 40 relays at a fifth of their speed, goodput in seconds 20-60 was
90% of its earlier share without the rule, 92% with 12 s, and 95% with 30 s. That is one seed.

On real machines, each row below is one twentieth, ended 150 s after the faults. The figures are goodput as a percentage of what the live relays can carry, if each Mbit/s gives what it did
in the minute before. A relay counts from the second at which its machine returns. It has recovered once that stays at 90% for 30 s.

| | from 0 s | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | first minute | recovered after |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| capacity alive | 49 | 49 | 49 | 60 | 60 | 60 | 68 | 68 | 68 | 68 | 68 | 68 | | |
| 1e8f997a, seed 7456 | 31 | 47 | 70 | 65 | 78 | 84 | 82 | 84 | 98 | 92 | 95 | 101 | 62 | 80 s |
| **with that rule** | 35 | 64 | 78 | 78 | 82 | 92 | 81 | 80 | 89 | 98 | 94 | 103 | 71 | 90 s |
| 6f61e42e, which has it, seed 7458 | 30 | 62 | 68 | 77 | 84 | 95 | 79 | 74 | 88 | 91 | 98 | 92 | 69 | 90 s |
| with two circuits begun for each that is needed | 29 | 61 | 75 | 82 | 83 | 98 | 83 | 83 | 92 | 97 | 97 | 93 | 71 | 80 s |
| with resampling three times as often, for 90 s | 38 | 55 | 66 | 77 | 80 | 94 | 80 | 74 | 92 | 90 | 95 | 103 | 68 | 100 s |
| with relays that knock often while cut off | 34 | 62 | 75 | 85 | 75 | 92 | 78 | 80 | 92 | 94 | 99 | 101 | 70 | 80 s |

**None of the four designs reaches 60 s.** The rule gains nine points in the first minute, in one pair, and is kept. The judge has not timed it. The other three are within the noise, since all four
runs of that seed delivered the same bytes in two minutes, to within 2%. They are patches in `lab/experiments/`. Two of those runs went three periods without a list, which we did not trace.

## The quarter

    lab population 1 --network-part 0.25 > quarter.json
    lab machine quarter.json --seed 7450 --warmup 120 ...
    lab report quarter.json */machine.digest --seed 7450 --machines 100 --away ...@300 --away ...@300+30 --away ...@300+60

In each twenty machines, numbers 2, 3, 8, 9, 14 and 15 were destroyed, 6 and 17 lost their power, and 11 and 18 were cut off. That takes equally from both sides and all sizes.
d8c7106a ran once, with a 1,500-byte MTU, in 318 core-hours. Measured from outside, the median machine was 68-71% busy, and the busiest 80-85%. Such machines differ in speed by up to a factor of two,
and 4% of the datagrams were over 20 ms late.

![Traffic, downloads, load and times](../docs/images/disaster.png)

The destroyed machines' records end about 25 s before they did, so the traffic seems to fall early.

| | target | result |
|---|---|---|
| downloads with a live source, saved and equal to their originals | all | **all 1,678,** the last at 1,436 s |
| downloads that lost verified bytes in the power cut | none | **none of 250,** which held 11.7 GB |
| goodput at 90% | 60 s | **120 s, a miss** |
| time ÷ ideal, p50 / p95 / worst, among the 1,678 | 2.3 at p95 | **2.43 / 3.23 / 23.7, a miss** |
| the same, among all 2,500 | 2.3 at p95 | **1.78 / 2.18 / 6.5** |

Of the 1,750 surviving downloads, 72 had lost every complete source. One of those was saved all the same, and the other 71 said that no seeder answered, or that none sent the missing pieces.

**The two ideals.** The report left out every download that could not finish, since the model would wait for it for ever. Its comment said that this "can only shorten the ideal times", and nobody had asked by
how much. It gives the 1,678 the whole network for five minutes in which 2,500 shared it. So its median is 440 s, where the same workload with no disaster has 583 s. Given all 2,500 and the outages, the same frozen model
has 581 s. We think that is what the target meant. But we saw it only during the run, and it turns a miss into a pass, so the report keeps the old figure and prints the new one beside it.
A reviewer found its code sound, and ruled that 3.23 remains the figure to set against the target.
By either, the worst ratios are downloads that began in the first seconds, when the ideal gives them an empty network.

**What held.**

- **The directories** missed no list, and used at most 0.38 of a core and 73 MiB. They had dropped the dead relays within 30 s.
- **The ring and the seeders.** Of the 1,250 downloads on untouched machines, 699 were waiting for a seeder in seconds 10-20, 177 in seconds 30-40, and 23 after 70 s. A first piece took 8.8 s at p95.
  No seeder used over 0.55 of a core. We do not record the ring's lookups apart from the rest of that wait.
- **Admission and memory.** The largest relay had 93 MiB, and the busiest 1,079 circuits. No node crashed. We did not count refusals.
- Goodput was 3.4 Gbit/s before, and 2.3 from 130 s after, which is all that 69% of the relays can carry.

**Why it takes 120 s.**

| seconds after the faults | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | 120 | 130 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| goodput, % of what the live relays can carry | 32 | 54 | 62 | 64 | 68 | 85 | 68 | 72 | 86 | 84 | 84 | 90 | 95 | 103 |
| % used of the `seed` relays that never left | 75 | 47 | 76 | 85 | 86 | 88 | 90 | 89 | 92 | 92 | 91 | 92 | 92 | 93 |
| of those whose power returned at 31 s | 14 | 0 | 0 | 0 | 2 | 13 | 37 | 64 | 79 | 83 | 86 | 91 | 92 | 92 |
| of those whose line returned at 62 s | 63 | 7 | 4 | 4 | 4 | 5 | 6 | 2 | 2 | 3 | 19 | 63 | 90 | 96 |

Relays report every ten seconds, so their rows lag by up to that. Relays that never left are nearly full again after half a minute, and from 50 s goodput is about what they alone can carry, or more.
**The rest of the miss is relays that come back.** Those that were cut off were listed again 20-30 s later, since a relay that hears nothing knocks ever more rarely. Users must then fetch the list, and
connections move only as they are resampled. A returning relay is full after about 50 s. One tenth returns in the target's last second, so meeting it would take 90% from the 30th second, or no dip at all at the 60th.

**A real network would differ both ways.** A testing network of this size signs a list every six seconds, and a real one every ten minutes. There, relays that are away for a minute stay listed, and should fill sooner.
But the destroyed ones stay listed too, and until the next list about half of a reader's new circuits would meet one. Only the simulator's runs above had those timings, and among so few relays a user soon learns which are dead.
That is the next thing to measure.
