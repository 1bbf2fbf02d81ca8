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

**Open.** The slot can still be evicted, and is then missing until that renewal, up to half a minute later, while the archive says `sharing`. The interval doubles beyond 31 exposed slots. An archive
of 3,500 collections has about five at each of 3,000 relays, so flooding 100 relays makes it eight minutes, and flooding all makes it 80 again,
which hides a collection for up to 100 minutes.
The strict expected failures are `test_a_stranger_who_fills_the_whole_store_first_cannot_evict_a_reserved_slot` and
`test_a_large_archive_is_soon_found_again_although_all_its_stores_were_flooded`. A relay cannot tell a stranger's slots from an archive's,
so a full one must either refuse newcomers for as long as the stranger likes, or evict. The archive learns of an eviction only by asking.

**Failed attempts.** An exposed slot was made to stop counting as stored 40 s after its receipt. The archive then no longer claimed a
collection that was hidden. But with stores that were about a third full, and no attack, it called 95 of 100 collections unfindable, although
all ten that we looked up were found.

Earlier, reserved slots were exempted from eviction from a full store. So that a stranger could not reserve
all of it, only half could be reserved, and later seeders were quoted a price. A stranger without any link could then make
every archive on the relay renew every 15 s, by reserving that half once in four hours. Ten collections that renew every
80 minutes made 1,200 announcements in five minutes instead of 48, so the change was not kept.
