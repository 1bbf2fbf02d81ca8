from lanternfish.host import Allowance, trim


def test_an_allowance_gives_its_burst_and_then_its_rate_however_long_it_rested():
    allowance = Allowance(3)
    assert sum(allowance.take(2, 0) for _ in range(10)) == 3
    assert sum(allowance.take(2, 1) for _ in range(10)) == 2
    assert sum(allowance.take(2, 1000) for _ in range(10)) == 3


def test_a_debt_is_paid_off_first():
    allowance = Allowance(3)
    allowance.spend(allowance.left(2, 0) + 10)
    assert not allowance.take(2, 5)
    assert allowance.take(2, 5.5)


def test_trimming_forgets_the_oldest():
    table = dict.fromkeys("edcba")
    trim(table, 2)
    assert list(table) == ["b", "a"]
