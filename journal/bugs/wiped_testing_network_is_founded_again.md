# A testing network whose authorities all lose their disks is briefly founded again

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** All three authorities of a `--testing` network were wiped and restarted together. For a few seconds they
signed empty lists, which a newcomer would have used, until a relay gave them the real list.

**Cause.** Founding waits half a period for relays to knock. Relays knock after three missed probes, which is three minutes
on a real network, but three whole periods on a testing one.

**Fix.** `directory keygen` leaves a mark in the directory's saved state when it makes a key. A directory without the mark has lost its state, or
was given its key, so it waits 21 s for relays before it founds a network. A new network starts as quickly as before. Dating the network file was
the alternative, but it would slow any network whose file is made a minute early, and miss a wipe in the first minute.

**Test.** `test_a_testing_network_is_not_founded_again_when_all_its_authorities_lose_their_disks`, and the next test in its file.

**Cost.** A testing network that reuses keys starts 20 s later. Beyond 300 relays, they knock later in proportion, and from about 700 too late.

**Failed attempts.** Three were built, and each passed the test. Without the mark, the authorities cannot tell a wiped network from a new one
until a relay knocks, which can take 15 s, so each also delayed new networks.

1. Founding only after some relay had said that it has no list. A network whose only relay is behind a firewall then never
   listed it, and eight tests failed.
2. Always waiting 21 s. The relays of every testing network were then ready after 27 s instead of 9 to 14 s (seeds 1 to 5),
   and two tests failed.
3. Waiting 21 s only while there was no relay to ask. Small networks started as fast as before. But a crowd of relays now
   arrived before the first list, and 300 of them were all listed after 90, 100 and 100 s instead of 90, 85 and 70 s (seeds 1
   to 3, sampled every 5 s). That failed `test_more_relays_than_the_authorities_can_answer_are_listed_in_turn`. The likely
   cause is that a node without a list asks every authority each second. Besides, one new relay that started together with the
   wiped authorities still had them sign three lists without the others.

The slower start would affect every large testing network, and the bug only one that is wiped, so the third was undone too.

A fourth attempt made the relays knock sooner, and look at their timers every half second. On twelve seeds, the network was founded again every
time without it. Knocking after 1.25 probe intervals left one of the twelve. Knocking after one interval left none, but four healthy relays
then knocked 135 times in about two minutes, where they had never knocked. The knock only races the first list, so any lost datagram can bring the
bug back. It was not kept.

## However late the relays knock

The wait of a directory without the mark now begins at the first knock, since a list without relays is of no use to anybody. If that
knock is a new relay's, and all the earlier relays stay silent throughout the wait, the network is founded again. It must be, if they
have gone for good.

**Test.** `test_wiped_authorities_sign_no_empty_list_however_late_the_relays_knock`.

**Cost.** Directories that were only given their keys sign nothing until a relay runs, and say so.
