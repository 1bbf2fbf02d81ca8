# Authorities voted before they had caught up

**Found by.** The independent review of e2e0ed49.

Scenes: `sim_restored_directories_roll_the_list_back`, `sim_replacing_a_directory_forks_the_network`.

**How it showed.** Two authorities that came back with old disks listed dead relays and dropped live ones, although
every relay held the newer list. When a wiped authority and a new one were started with a replacement's network file,
they founded a second, empty network, and everybody else got no more lists.

**Cause.** An authority counted as caught up once its requests had timed out, and it asked only the other authorities.
It founded a network after two hours even if they had answered with a list that it could not verify. It also went on
vouching for the relays of its old list after it had fetched a newer one.

**Fix.** Silence is not evidence. An authority keeps asking the others and a few relays for a newer list. After a start,
or three minutes without answers, it votes only once a majority and a relay have said that they have nothing newer. It
never founds a network once it has seen a list that one of its network's authorities signed, and says what the operator
must do. It votes to add only relays that have just answered it.

**Test.** `tests/directory/test_catching_up.py`, and
`test_a_replacement_never_founds_a_network_and_says_what_it_needs`.

**Cost.** Founding waits half a period, so that the relays of an existing network can knock.
Each authority sends four small requests a minute. Somebody who falsely claims a newer list delays a restarted
authority by up to three minutes. With one authority down and no relay alive, a restarted authority does not vote. A
hostile founder can prevent the founding. A wiped authority must be started once with the earlier network file before it
can take part in a replacement.
