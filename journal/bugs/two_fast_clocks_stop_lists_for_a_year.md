# A list with a wrong date stopped all later lists

**Found by.** The independent review of e2e0ed49.

Scenes: `two_fast_clocks_stop_lists_for_a_year`, `sim_hostile_directory_joins_a_clock_slip`.

**How it showed.** Two authorities' clocks were a year ahead for seconds, or one was and a hostile authority signed
along. Every node that fetched their list refused all later ones, whatever was restarted.

**Cause.** Lists were ordered by their serial, which is the signers' wall clock. The shared random values, the network's
founding date and the terms of onion keys also assumed that serials only grow.

**Fix.** Lists are ordered by a counter in the header, and the serial is only a date. Whatever is dated by serials now
recovers when they go back. An authority never signs twice under one serial, so periods that were used under a wrong
clock are repeated one second later. An authority also abstains while the others' clocks contradict its own, so a jump
of less than a period dates no list at all.

Seed 36 of the random test showed that lists dated a year back cut the guards' terms short, so that all were replaced
afterwards. A list whose date went back now cuts a term only if the local clock agrees. The list itself says that its date
went back, so a node that starts during such a slip knows too.

**Test.** `tests/directory/test_clock_slips.py`, and `tests/directory/test_days_of_faults.py`.

**Cost.** The header gains an extension of 10 bytes, and ASK gains 17 bytes, both of which earlier releases ignore. Nodes
of an earlier release still order lists by serial, so if they fetch a list from the future, they keep it until they are
upgraded or the date passes. After its clock has jumped forwards, an authority misses up to two periods if
any other disagrees.

**Failed attempts.** At first an authority did not announce a jump, so two periods were lost even when all the clocks
jumped together, which two existing tests showed. Periods were at first repeated only if a list had been signed in
them, and seed 18 of the random test then lost an hour to periods that two authorities had only voted in. Seed 5 lost
periods that one of the only two had used, so the others now follow it to the later second, and an authority does not vote
while the only clock that it hears disagrees. Keeping the serial as the order, and adding one to it while clocks are behind it,
would have spared earlier releases. But a hostile authority could then withhold a list from the future, and later use it
to freeze chosen users for a year.
