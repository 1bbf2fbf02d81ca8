# One dishonest ring relay could hide new seeders, or keep a seeder announcing

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** In the simulator, a download that was slow enough to count as congested never found a new seeder while
its ring relay listed nobody. A ring relay that refused announcements, and quoted a new salt each time, received 51
announcements with fresh proofs of work in two minutes, where four are usual.

**Cause.** A congested lookup uses one circuit, and left its relay only once it had read a descriptor and the relay said
that there were no more. A seeder answered every new salt with a nominal bid a second later.

**Fix.** A lookup that is saving traffic leaves any ring relay after 30 s. A seeder makes at most one nominal bid at a
relay every 30 s.

**Test.** `tests/rendezvous/test_hostile_relays.py`.

**Cost.** A congested lookup that finds nobody builds one circuit every 30 s. A seeder whose first nominal bid fails waits
30 s before its next.
