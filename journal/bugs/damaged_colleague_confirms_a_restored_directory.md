# A restored directory served its old list on the word of a damaged colleague

**Found by.** An independent tester of the network's core.

**How it showed.** After a full outage, one of three directories returned from a backup, and another with only its key. The third and the
relays were still down. The first gave a newcomer list 3, although the network had reached list 10. The newcomer had the newest list
within 25 s of the relays' return.
The same happened with two backups, with three empty colleagues in a network of five, and for a moment when restored nodes answered before the others.

**Cause.** A damaged colleague has nothing newer either. A directory began to serve on such answers, although it needed better ones to vote.

**Fix.** Serving takes the same evidence from the relays as voting does (`directory/authority/catching_up.py`). After a start, a directory gives the
relays two retry intervals to answer, and then waits until a relay or all its colleagues have nothing newer. If its list has no reachable relay and it knows of none,
it waits for a relay to knock or for all its colleagues. A majority is enough only for a directory that has just founded the network. Listed relays that have all fallen silent are still asked, and waited for.

**Open.** If every node that answers is as old or is empty, and three relays or all the colleagues are among them, the old list is served until an up-to-date
node is back. No complete fix is possible. Compare a network that stopped when the backup was made, and whose other nodes have gone for good. The
directory has the same disk there and gets the same answers, and its list is the newest. Unless it serves that list, no newcomer and no
new relay can ever join. A longer wait would only change the length of outage that shows the bug.

**Test.** `test_a_restored_authority_does_not_serve_on_the_word_of_a_damaged_colleague`,
`test_restored_authorities_do_not_serve_on_the_word_of_the_nodes_that_answer_first`,
`test_a_relay_behind_nat_does_not_make_restored_authorities_serve_or_vote`,
`test_backups_from_before_the_first_relay_do_not_confirm_each_other`,
`test_a_network_that_a_bare_majority_has_founded_takes_its_first_relays` and
`test_a_restored_authority_serves_its_list_once_every_colleague_has_none`.

**Cost.** A directory serves nothing for about ten seconds after each start, or one second on a testing network. While a colleague is down, it serves nothing
until some relay answers. In a network without relays, it then signs nothing until the first one knocks. A node that falsely claims a newer list can prolong the wait once, by three minutes. No format changed.

**Failed attempts.** The first fix only stopped counting colleagues without a list. It missed restored colleagues, and a second count of the answers.
The second accepted a majority once the directory had given up on every reachable relay. One knock from a relay behind NAT starts the count of missed probes,
so two restored directories then served and voted within 25 s (`relay_behind_nat_makes_restored_directories_serve`).
The third still accepted a majority for a list without relays, so two backups from before the first relay confirmed each other
(`backups_from_before_the_first_relay_confirm_each_other`).

## One restored relay was enough

An archive often runs a directory and a relay on one machine, so one backup restores both.

**Fix.** The relays' word counts only once three have answered, or all if fewer are listed. Fewer cannot make a circuit, so
the wait takes nothing from a newcomer. New relays count too, so a network whose relays have all gone can still grow again.

**Test.** `test_a_restored_authority_does_not_serve_on_the_word_of_a_restored_relay`, and
`test_a_restored_majority_waits_for_a_relay_that_was_not_restored_with_it`, whose case with three restored relays is the
strict expected failure.

**Cost.** While a colleague is down and fewer than three relays run, a restarted directory neither serves nor votes.

**Failed attempts.** Asking that three relays *confirm* the list let three liars of four stop every list
(`test_a_liar_who_always_claims_a_newer_list_delays_a_restarted_authority_only_briefly`). A claim that is never made good now
counts as an answer. Stamps like a home's were not built: they miss a machine's snapshot, an empty relay would still vouch,
and a network that was wholly restored would wait for an operator.

Waiting for a majority of the listed relays, or eight, passed the case of three restored relays of six, and failed that of four. An independent
tester then showed its price: with one directory gone, and another restarting while four of eight relays left, no list was ever signed again, and
the missing directory could not be replaced. That takes only ordinary faults, so it was undone
(`test_two_authorities_go_on_signing_if_one_restarts_while_half_of_the_relays_leave`).
