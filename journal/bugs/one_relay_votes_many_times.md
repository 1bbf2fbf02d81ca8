# One listed relay could vote many times on another's queue, and crash it

**Found by.** An independent tester of the relays.

**How it showed.** On real processes, the owner of one listed relay opened links from 16 other addresses, moved them to the
listed address, and reported a queue on each. The victim fell from 12.3 to 3.1 MB/s in 15 s, although its honest neighbours
denied the queue. With a second, unmoved link from each address, the victim exited with a `StatisticsError`. The crash came
with 13553e71, and was in no release.

**Cause.** A vote was named after the netblock in which its link had been opened, but counted as a relay's if the link's
present address, or the key that it had proved, was listed. One relay could thus have many names, and one name could stand
for both a relay and a user. When three such users reported a queue, the estimator
[kept only the relays' samples](many_addresses_hide_or_deepen_a_queue.md), and found none that showed it.

**Fix.** A relay's vote is named after the netblock of its main address in the list, or after its key if it is
outbound-only. That holds for all its links, in either direction and either address family, and no user has that name.
The estimator also sets the users' samples aside only if three relays' own samples show the queue.

A second tester found that every link that a node had opened counted as a relay's, although a directory opens one to
everybody who applies. On real processes, 24 unlisted addresses so cut a directory to an eighth of its rate. At a directory, only a
listed address or key now counts. A link that a relay had opened likewise kept its vote after its address had left the list, so
a relay that kept moving could collect votes. At a relay, such a link now counts only while its address is listed, or is a directory's.

**Test.** In `tests/link/test_false_reports.py`: `test_a_link_to_an_unlisted_address_has_no_relays_vote`,
`test_a_link_that_a_relay_opened_loses_its_vote_with_its_listing_unless_it_leads_to_a_directory`,
`test_one_listed_relay_with_many_links_cannot_outvote_three_honest_ones`,
`test_a_relay_has_one_name_in_votes_wherever_its_links_were_opened` and
`test_users_that_report_a_queue_in_the_name_of_relays_that_do_not_cannot_crash_a_relay`.

**Cost.** Outbound-only relays behind one address now have a vote each. An honest relay that has left the list counts as a
user. Neither formats nor the protocol changed.

**Failed attempts.** None.
