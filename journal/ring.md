# A ring that nobody can foresee

**The problem.** A relay's place was drawn once, when it was listed, and a collection's position for any day follows
from its link. So an attacker could pick a day months ahead and redraw until it held that day's replicas: at eight draws
a day for each address, a /24 gets one chosen replica among 3,000 relays about every nine hours. That is a calculation,
not a run.

## Options

All were weighed on paper, and only the last was built.

- *Keep the places, and mix a daily random value into positions.* Relays could still redraw until they sit behind large
  gaps, or side by side.
- *Shuffle by the daily value and the drawn place.* A stable relay could leave and return for a new place once the value
  is known.
- **Shuffle by the daily value and the relay's id, and take only stable relays,** as Tor does. An id can be made to suit
  a value, but the value is out of use before that id has served its four days. The drawn places went, with four bytes
  of each record, and with them the period that a newcomer waited for its draw: a new network of eight relays is ready
  in 11 minutes instead of 22.

The value costs no messages. Votes already committed to a random number and revealed the last one.

## The turn of the day

Tor publishes each descriptor under two values. Here each collection has its own midnight, and its seeders already
announce for both days for two hours on either side. So it is enough that everybody knows a day's value beforehand.

A collection's day begins up to 24 hours before the calendar's. The value is drawn 30 hours before the earliest of
those, and never less than six. It is thus public for 3 days and 8 hours at most, which is why service is four days.

**When the authorities are down,** everybody goes on with the last value. Positions still move daily. The danger is in
their return: a value for a day that has begun would split those who have the new list from those who do not. So a
missed day never gets one. `tests/directory/test_ring.py` checks every hour of three weeks, with outages of up to 200
hours.

A reader who was away for days starts with a list that lacks today's value. It moves as soon as the new list comes.

## A young network

Requiring four days of everybody would leave a new network without guards or a ring. Using all relays until enough are
stable has a cliff: on the fourth day the ring would shrink to the first founders and grow again, faster than users
fetch lists. So a relay is stable after four days or half the network's age, whichever is less. Founders are stable at
once, and nothing ever changes for many relays together. The price is that keys can be made to suit the ring during the
first week.

## Service

Counting unbroken uptime would cost a guard four days for each reboot. Counting total uptime would let one address age
many keys in turn, and bring back the one that suits. Service therefore runs down while a relay is away, four times as
fast as it grows, from at most eight days. A veteran survives a day's absence, and one slot keeps 1.25 keys alive.

If 5% of relays left for good each hour, regardless of age, only 0.8% would reach four days. We assume, as Tor finds,
that it is mostly the same relays that come and go. Nothing has measured that here.
