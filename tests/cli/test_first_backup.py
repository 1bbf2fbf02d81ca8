"""A person's first publication includes a backup of the catalogue's key."""

import pytest
from playwright.sync_api import expect

from tests.cli.browser import click, look, page, pick, visit  # noqa: F401
from tests.cli.test_drafts_and_questions import add
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow


def test_nothing_is_published_before_the_key_is_backed_up_outside_it(page, archivist, reader):
    visit(page, archivist)
    add(page, maps := put(archivist.folder / "maps", {"quay": b"quay"}))
    page.get_by_label("The catalogue\u2019s title").fill("Harbour")
    click(page, "Publish 1 collection")
    pick(page, maps)
    expect(page.get_by_role("dialog")).to_contain_text("the key is secret")
    look(page, "first backup")
    click(page, "Cancel")
    assert archivist.ask("list")["transfers"] == [] and [one.name for one in maps.iterdir()] == ["quay"]

    (stick := archivist.folder / "stick").mkdir()
    click(page, "Publish 1 collection")
    pick(page, stick)
    expect(page.locator("#state")).to_have_text("Sharing")
    expect(page.get_by_text("Back up your catalogue\u2019s key now")).to_have_count(0)
    [backup] = stick.iterdir()
    assert reader.ask("catalogue", "rekey", backup)["link"] == page.locator("#catalogue-link").text_content()


@pytest.mark.parametrize("agrees", [True, False])
def test_a_first_publication_at_a_terminal_asks_where_to_copy_the_key(archivist, agrees):
    archivist.daemon()
    maps, stick = (
        put(archivist.folder / "maps", {"quay": b"quay"}),
        put(archivist.folder / "stick", {"a": b""}),
    )
    typed = f"{maps}\n{stick if agrees else 'no'}\n".encode()
    done = archivist.at_terminal("catalogue", "publish", maps, "--title", "Harbour", typed=typed)
    assert done.returncode == 0 and "the key is secret" in done.stderr
    assert len([*stick.glob("*.key")]) == agrees and ("catalogue backup" in done.stderr) != agrees
    assert "Type a folder" not in archivist.at_terminal("catalogue", "publish", "--keep").stderr
