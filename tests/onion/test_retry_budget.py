from lanternfish.onion.retry_budget import MAX_CIRCUITS_PER_S, RetryBudget

GUARDS = b"a", b"b", b"c"


def begun(budget: RetryBudget, start: float, seconds: float) -> int:
    """How many circuits somebody who always wants another may begin."""
    count = 0
    for tick in range(int(seconds * 1000)):
        if not budget.next_circuit_in_s(now := start + tick / 1000):
            budget.spend(now)
            count += 1
    return count


def refused_at(*guards: bytes, times: int) -> RetryBudget:
    budget = RetryBudget()
    for guard in guards * times:
        budget.on_circuit_refused(guard, 0)
    budget.select_best_first_hop(GUARDS, 0)
    return budget


def test_each_refusal_lowers_the_rate_of_new_circuits():
    counts = [begun(refused_at(*GUARDS, times=times), 0, 2) for times in range(5)]
    assert counts == sorted(set(counts), reverse=True)
    assert counts[0] > 2 * MAX_CIRCUITS_PER_S and counts[-1] <= 3


def test_flooded_guards_do_not_slow_the_circuits_through_a_healthy_guard():
    budget = refused_at(*GUARDS[:2], times=100)
    assert not budget.is_backing_off(0)
    assert begun(budget, 0, 2) == begun(RetryBudget(), 0, 2)


def test_the_full_rate_returns_within_a_minute_even_if_no_circuit_is_tried():
    budget = refused_at(*GUARDS, times=100)
    assert budget.is_backing_off(0) and not budget.is_backing_off(55)
    assert begun(budget, 60, 1) > MAX_CIRCUITS_PER_S


def test_timeouts_lower_the_rate_of_new_circuits_until_one_succeeds():
    budget = RetryBudget()
    for guard in GUARDS * 10:
        budget.on_first_hop_timeout(guard)
    budget.select_best_first_hop(GUARDS, 0)
    assert begun(budget, 0, 2) < 15
    budget.on_circuit_opened(GUARDS[0], 2)
    assert begun(budget, 2, 2) > MAX_CIRCUITS_PER_S


def test_overdrawing_the_budget_makes_later_circuits_wait():
    budget = refused_at(*GUARDS, times=3)
    for _ in range(10):
        budget.spend(0)
    assert begun(budget, 0, 2) == 0
