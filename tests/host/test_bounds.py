from lanternfish.host import TokenBucket, evict_oldest_entries


def test_a_bucket_gives_its_burst_and_then_its_rate_however_long_it_rested():
    bucket = TokenBucket(3)
    assert sum(bucket.try_take(2, 0) for _ in range(10)) == 3
    assert sum(bucket.try_take(2, 1) for _ in range(10)) == 2
    assert sum(bucket.try_take(2, 1000) for _ in range(10)) == 3


def test_a_debt_is_paid_off_first():
    bucket = TokenBucket(3)
    bucket.spend(bucket.available_tokens(2, 0) + 10)
    assert not bucket.try_take(2, 5)
    assert bucket.try_take(2, 5.5)


def test_trimming_forgets_the_oldest():
    table = dict.fromkeys("edcba")
    evict_oldest_entries(table, 2)
    assert list(table) == ["b", "a"]
