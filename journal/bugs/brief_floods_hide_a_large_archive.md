# Brief floods between a large archive's renewals hid its collections

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A stranger with the link took a topic's four protected slots before the archive arrived. After each of
the archive's renewals, the stranger announced 64 fakes that expired at once. The archive lost its slots, said `sharing`
throughout, and found an almost empty topic at its next renewal.

**Cause.** A seeder learns of competition only when it renews, and only if the topic is full at that moment. An archive of
900 collections or more renews each every 80 minutes.

**Fix.** A seeder that renews rarely is not evicted from a topic before it has been quoted a price. If the topic has room,
an announcement with a lifetime of more than three minutes reserves its slot until it is repeated. Reserved slots take no
place from newcomers, so a stranger cannot shut anybody out with them, and the price of holding a topic is unchanged.

**Test.** The two tests of brief floods in `tests/rendezvous/service/test_renewal.py`, and
`test_a_seeder_that_renews_rarely_is_not_evicted_until_it_has_been_quoted_a_price`.

**Cost.** A topic can hold about twice as many descriptors. A stranger who comes first can reserve 60 more slots for
fakes, which lengthens a newcomer's wait in a siege from about 36 s to 48 s (`python -m lab.rigs.floods 2 "siege, reserved
slots"`). No format changed. Seeders from earlier releases benefit too, but relays from earlier releases reserve nothing.

**Failed attempts.** At first, a relay only went on quoting a price for four hours after a topic had overflowed. The first
flood still hid the collection for up to 100 minutes, and seeders renewed every 15 s long after a crowd had gone.

## Floods of whole stores

**How it showed.** A stranger filled the stores of a collection's four ring relays before the archive arrived, and then bid for more
slots. That evicted the archive's slots as the newest, and it said `sharing` until its next renewal, up to 100 minutes later. A large
mirror that had begun without the collection lost its slots in a full topic in the same way.

**Cause.** The archive did not know which of its slots could be evicted, and renewed them all equally rarely.

**Fix.** A relay whose store is over a quarter full says in each receipt that the slot is exposed. By calculation, it takes over 30
million bids to evict any other slot. A seeder renews its exposed slots every 30 s, within a second allowance of 0.75 announcements a
second. It then regains the slot, or is refused and says so. A seeder that is not an origin treats its slots in a full topic alike.

**Test.** `test_a_flood_of_whole_stores_does_not_keep_a_large_archive_hidden`, and the two tests after it.

**Cost.** Full stores can double a large archive's announcements. A receipt's first byte can now be 2, which earlier releases read as
"stored". Relays of earlier releases never send it.

**Failed attempts.** An exposed slot was made to stop counting as stored 40 s after its receipt. The archive then no longer claimed a
collection that was hidden. But with stores that were about a third full, and no attack, it called 95 of 100 collections unfindable, although
all ten that we looked up were found.

Earlier, reserved slots were exempted from eviction from a full store. So that a stranger could not reserve
all of it, only half could be reserved, and later seeders were quoted a price. A stranger without any link could then make
every archive on the relay renew every 15 s, by reserving that half once in four hours. Ten collections that renew every
80 minutes made 1,200 announcements in five minutes instead of 48, so the change was not kept.

## Leases

**How it showed.** The interval of exposed slots doubles beyond 31 of them. An archive of 3,500 collections has about five at each of 3,000 relays, so
flooding all of them hid a collection for up to 100 minutes, while the archive said `sharing`.

**Cause.** A relay could take back a slot at any time, and the archive learnt of it only by asking.

**Fix.** A receipt states a lease, and nothing evicts the slot before it ends. The first quarter of a store is leased for whole lifetimes, again at every
renewal. Other reserved slots get four hours until the store is half full, and then less, with the square of the free part. A full store therefore renews no such
lease, and by calculation has 520 slots to sell a minute after it filled up. A seeder counts on an exposed or contested slot until its lease ends, or for 90 s,
and then says that it is waiting. The false alarms of the failed attempt above need a store that is over two thirds full.

**Test.** `test_no_slot_is_evicted_before_the_lease_on_its_receipt_ends`, `test_a_stranger_who_keeps_renewing_a_whole_store_cannot_keep_a_bidder_out` and
`test_a_stranger_who_fills_the_whole_store_first_cannot_evict_a_reserved_slot` in `tests/rendezvous/relay/test_services.py`. In
`tests/rendezvous/service/test_renewal.py`, `test_an_archive_that_is_slow_to_renew_is_found_for_as_long_as_its_leases` and
`test_a_large_archive_is_soon_found_again_although_all_its_stores_were_flooded`.

**Cost.** A receipt has two more bytes, which earlier releases ignore. Their relays state no lease, and are trusted as before. A store that has just been
filled refuses bidders for some seconds. An archive may say that it is waiting although its slots are still there.

**Not built.** Leases that depend on a slot's place in the store, and so are always renewed: by calculation, a hundred renewals a second would keep all but a
hundred places from being sold. Sending refused seeders to the reserves: readers go there only if the replicas list nobody, which a stranger can prevent.

**Open.** A stranger who has nearly filled the stores of hundreds of relays before the archive arrives can still hide its collections between their renewals,
but the archive says so. The strict expected failure is `test_a_large_archive_stays_findable_although_all_its_stores_were_full_before_it_came`.

## Descriptors from before a restart

**How it showed.** A restarted archive said `sharing` of a collection whose four replicas had left the list, for up to 2.4 hours.

**Cause.** It remembered until when a descriptor was stored, but not where. Only announced descriptors followed a new list.

**Fix.** Its record marks the relays that stored the descriptor. At the start, and with every new list, it announces again if more than one replica is not among them.

**Test.** `test_a_descriptor_whose_replicas_have_left_the_list_is_announced_again` and `test_records_of_an_earlier_release_are_recognised_but_not_relied_on` in
`tests/rendezvous/service/test_standing.py`.

**Cost.** A record has 32 more bytes. The first start after the upgrade announces every collection again.

## Relays that lose their slots

**How it showed.** If three replicas lost their slots but stayed listed, as after a restore from backups, a large archive said `sharing` until its next renewal.

**Cause.** It asked a relay nothing between renewals, and a receipt did not show whether the slot had still been there.

**Fix.** A receipt says how long the slot had left. If that is two minutes less than it was given, the seeder doubts all its slots at that relay. It renews a
descriptor once two of its replicas are in doubt, so one relay's word costs nothing. A relay from which no receipt has come for a minute is sampled by renewing
the newest slot there, which any backup lacks first. Descriptors from before a restart follow the same doubts (`rendezvous/service/sampling.py`).

**Test.** `test_a_large_archive_notices_that_its_replicas_have_lost_their_slots`, and the two tests of samples in `tests/rendezvous/service/test_renewal.py`.

**Cost.** At most one more announcement in four seconds, only for seeders that renew more rarely than every two minutes. A receipt has two more bytes, which earlier
releases ignore. Their relays are not sampled. A round of samples takes four seconds for each relay, so beyond 1,200 relays it is no faster than the renewals.

**Not built.** A lookup as the sample, which would count as demand. A number that changes at each start of a relay, which would make every harmless restart
cost all its slots' renewals.
