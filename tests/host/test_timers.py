import gc
import math
import weakref
from random import Random

from hypothesis import given
from hypothesis import strategies as st

from lanternfish.host import Host, Timer, TimerQueue
from lanternfish.host.timers import MAX_STALE_TIMER_ENTRIES

STEPS = st.tuples(st.sampled_from(["set", "set_by", "cancel", "wait"]), st.integers(0, 4), st.integers(0, 20))


@given(st.lists(STEPS, max_size=60))
def test_timers_behave_like_a_table_of_deadlines(steps):
    host, fired, now, model = Host(Random(0)), [], 0, {}
    timers = [host.timer(lambda _, n=n: fired.append(n)) for n in range(5)]
    for step, n, seconds in steps:
        if step == "set":
            timers[n].set(now + seconds)
            model[n] = now + seconds
        elif step == "set_by":
            timers[n].set_no_later_than(now + seconds)
            model[n] = min(now + seconds, model.get(n, math.inf))
        elif step == "cancel":
            timers[n].cancel()
            model.pop(n, None)
        else:
            now += seconds
            host.timers.fire_due_timers(now)
            assert sorted(fired) == sorted(n for n, due in model.items() if due <= now)
            model = {n: due for n, due in model.items() if due > now}
            fired.clear()
        assert [timer.armed for timer in timers] == [n in model for n in range(5)]
        assert host.timers.next_deadline() <= min(model.values(), default=math.inf)


def test_ties_fire_in_the_order_set_and_a_callback_may_set_another_for_now():
    host, fired = Host(Random(0)), []
    host.timer(lambda now: host.timer(lambda _: fired.append("last"), now), 1)
    for n in range(5):
        host.timer(lambda _, n=n: fired.append(n), 1)
    host.timers.fire_due_timers(1)
    assert fired == [0, 1, 2, 3, 4, "last"]


def test_cancelled_timers_do_not_keep_their_owners_alive():
    class Owner:
        def expire(self, now):
            raise AssertionError

    host, fired, owners = Host(Random(0)), [], weakref.WeakSet()
    host.timer(fired.append, 5)
    for _ in range(10 * MAX_STALE_TIMER_ENTRIES):
        owners.add(owner := Owner())
        host.timer(owner.expire, 1000).cancel()
    gc.collect()
    assert len(owners) < 2 * MAX_STALE_TIMER_ENTRIES
    host.timers.fire_due_timers(2000)
    assert fired == [2000]


def test_a_closed_timer_lets_go_of_its_owner_though_it_is_still_in_the_heap():
    class Owner:
        def ring(self, now):
            raise AssertionError("closed, and yet it fired")

    timers, owner = TimerQueue(), Owner()
    timer, alive = Timer(timers, owner.ring), weakref.ref(owner)
    timer.set(1)
    timer.close()
    del owner
    assert alive() is None
    timers.fire_due_timers(2)
