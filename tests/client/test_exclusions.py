"""An exclusion ends only when its owner says so in as many words, which is with an empty pattern."""

from tests.client.test_reconciling import owner, served, settle, voices, world  # noqa: F401

# ruff: noqa: F811

PUBLIC = {"tape", "notes"}


def test_a_new_exclusion_is_added_to_the_others(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour", exclude=["*.csv"])
    owner.do("publish", paths=[voices], exclude=["notes"])
    owner.do("share", path=voices, exclude=[])
    assert served(owner) == {"tape"}
    owner.do("share", path=voices, exclude=["", "*.csv"])
    assert served(owner) == PUBLIC
