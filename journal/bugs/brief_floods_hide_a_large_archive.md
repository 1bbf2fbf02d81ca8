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

One way is still open. A stranger who fills a relay's whole store before the archive arrives, and then bids for more slots,
can evict the archive's slot as the newest.

**Test.** The last two tests in `tests/rendezvous/service/test_renewal.py`, and
`test_a_seeder_that_renews_rarely_is_not_evicted_until_it_has_been_quoted_a_price`. The open part is
`test_a_stranger_who_fills_the_whole_store_first_cannot_evict_a_reserved_slot`, a strict expected failure.

**Cost.** A topic can hold about twice as many descriptors. A stranger who comes first can reserve 60 more slots for
fakes, which lengthens a newcomer's wait in a siege from about 36 s to 48 s (`python -m lab.rigs.floods 2 "siege, reserved
slots"`). No format changed. Seeders from earlier releases benefit too, but relays from earlier releases reserve nothing.

**Failed attempts.** At first, a relay only went on quoting a price for four hours after a topic had overflowed. The first
flood still hid the collection for up to 100 minutes, and seeders renewed every 15 s long after a crowd had gone.

Against the open part, reserved slots were exempted from eviction from a full store. So that a stranger could not reserve
all of it, only half could be reserved, and later seeders were quoted a price. A stranger without any link could then make
every archive on the relay renew every 15 s, by reserving that half once in four hours. Ten collections that renew every
80 minutes made 1,200 announcements in five minutes instead of 48, so the change was not kept.
