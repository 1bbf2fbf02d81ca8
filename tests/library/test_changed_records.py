"""What is derived from a table follows every change, and costs only the records that changed."""

from hypothesis import given
from hypothesis import strategies as st

from lanternfish.library.changes import DerivedValues, changed_keys

TABLES = st.dictionaries(st.sampled_from("abcd"), st.sampled_from([(1,), (2,), (3,)]))


@given(TABLES, TABLES)
def test_exactly_the_keys_that_differ_are_found(old, new):
    assert sorted(changed_keys(old, new)) == [key for key in "abcd" if old.get(key) != new.get(key)]


@given(st.lists(TABLES))
def test_derived_values_match_each_version_and_stay_so(tables):
    derived = DerivedValues()
    for table, values in zip(tables, [derived.of(table, sum) for table in tables], strict=True):
        assert [*values.items()] == [(key, sum(record)) for key, record in table.items()]


def test_a_growing_table_has_each_record_examined_once():
    derived, table, examined = DerivedValues(), {}, []
    for number in range(100):
        table = table | {str(number): (number,)}
        derived.of(table, examined.append)
    assert examined == [*table.values()]
