"""What `catalogue publish --set` makes of the text that it is given."""

from lanternfish.cli.publishing import _descriptions


def test_soft_hyphens_and_direction_marks_are_kept_but_control_characters_are_not():
    [stated] = _descriptions([("maps", "title", "Stadt\u00adplan\u200f\x1b")]).values()
    assert stated.title == "Stadt\u00adplan\u200f\ufffd"


def test_so_are_word_breaks_and_characters_that_this_python_does_not_know():
    [stated] = _descriptions([("maps", "title", title := "\u1780\u200b\u1781 \u061c\U0001fae9")]).values()
    assert stated.title == title
