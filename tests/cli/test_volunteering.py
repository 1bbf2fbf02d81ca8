"""A daemon runs a relay for its owner, and never beside hidden seeding. These use real processes."""

import shutil
import socket

import pytest
from playwright.sync_api import expect

from lanternfish.api import Lanternfish
from lanternfish.archive.invitation import Invitation
from lanternfish.daemon.remote import DaemonClient
from lanternfish.library.library import Library
from lanternfish.library.roles import SeedingRoles
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.network_file import load_network_file
from tests.cli.browser import click, look, page, visit  # noqa: F401
from tests.cli.conftest import Person, free_addresses, running_network, salted, wait_for
from tests.store.rig import put

pytestmark = pytest.mark.slow


@pytest.fixture
def volunteer(tmp_path):
    """A user on a network with no directory, since other tests' downloads must not meet these relays."""
    with Person(tmp_path / "volunteer", path := tmp_path / "network.toml") as person:
        member = f"{person.run('directory', 'keygen').stdout.strip()}@{free_addresses(1)[0]}"
        path.write_text(person.run("network", "create", "--testing", "--directory", member).stdout)
        yield person
    wait_for(lambda: not Home(person.home).of_own_relay.is_role_locked("relay"))


def free_port():
    return int(free_addresses(1)[0].rpartition(":")[2])


def call(person, method, **params):
    return DaemonClient(Home(person.home)).call(method, **params)


def state_once(person, wanted):
    return wait_for(lambda: (found := call(person, "volunteering"))["state"] == wanted and found)


def test_the_page_starts_and_stops_a_relay(tmp_path, page):  # noqa: F811
    with running_network(tmp_path) as (network, _), Person(tmp_path / "volunteer", network) as person:
        visit(page, person)
        click(page, "Settings")
        click(page, "Volunteer…")
        expect(page.get_by_role("dialog")).to_contain_text("This reveals your address.")
        page.get_by_label("The relay\N{RIGHT SINGLE QUOTATION MARK}s speed").fill("fast")
        page.get_by_label("Port").fill(str(port := free_port()))
        click(page, "Start the relay")
        expect(page.get_by_role("dialog").get_by_role("alert")).to_contain_text("type a number from 1")
        page.get_by_label("The relay\N{RIGHT SINGLE QUOTATION MARK}s speed").fill("7,5")
        click(page, "Start the relay")
        expect(page.locator("#volunteer")).to_contain_text("Your relay is serving.")
        expect(page.locator("#volunteer")).to_contain_text("of 200 GB")
        look(page, "volunteering")
        shown = call(person, "volunteering")
        assert shown["terms"] == {
            "upload": 937_500,
            "monthly_quota": 200 * 10**9,
            "hours": None,
            "port": port,
        }
        assert shown["relay"]["upload"] == 937_500
        click(page, "Stop the relay")
        expect(page.locator("#volunteer")).to_contain_text("makes the network faster")
        assert not Home(person.home).runs_relay()


def test_the_relay_follows_its_daemon_and_keeps_out_hidden_seeding_throughout(volunteer, tmp_path):
    folder, home = put(volunteer.folder / "papers", {"a": salted(b"a")}), Home(volunteer.home)
    daemon = volunteer.daemon()
    call(volunteer, "volunteer", upload=10**6, port=free_port())
    first = state_once(volunteer, "testing")["relay"]
    assert "runs a relay" in volunteer.refusal("share", folder)
    with pytest.raises(Refused, match="runs a relay"):
        call(volunteer, "configure", seed=True)

    daemon.kill()
    wait_for(lambda: not home.of_own_relay.is_role_locked("relay"))
    assert "runs a relay" in volunteer.refusal("share", folder)
    with Lanternfish(home.path) as program, pytest.raises(Refused, match="runs a relay"):
        program.share(folder)

    daemon = volunteer.daemon()
    assert state_once(volunteer, "testing")["relay"]["registration"]["id"] == first["registration"]["id"]
    call(volunteer, "stop_volunteering")
    state_once(volunteer, "off")
    call(volunteer, "share", path=str(folder))
    with pytest.raises(Refused, match="another internet connection"):
        call(volunteer, "volunteer", upload=10**6)

    call(volunteer, "remove", id=volunteer.transfer(link=bool)["id"])
    daemon.terminate()
    volunteer.daemon()
    assert "another internet connection" in call(volunteer, "volunteering")["refusal"]
    by_hand = "relay", "--upload=8Mbit", "--listen", *free_addresses(1)
    assert "another internet connection" in volunteer.refusal(*by_hand)


def test_a_relay_that_cannot_start_says_why_and_a_restored_home_starts_none(volunteer):
    daemon = volunteer.daemon()
    call(volunteer, "configure", upload_limit=10**6)
    with pytest.raises(Refused, match="such as 22:00-07:00"):
        call(volunteer, "volunteer", upload=10**6, hours="at night")
    with socket.socket(type=socket.SOCK_DGRAM) as taken:
        taken.bind(("0.0.0.0", port := free_port()))
        call(volunteer, "volunteer", upload=10**6, port=port)
        assert str(port) in state_once(volunteer, "failed")["error"]
    daemon.terminate()

    backup = shutil.copytree(volunteer.home, volunteer.folder / "backup", ignore=lambda *_: ["run"])
    shutil.rmtree(volunteer.home)
    backup.rename(volunteer.home)
    volunteer.daemon()
    assert call(volunteer, "list")["unconfirmed"]
    assert state_once(volunteer, "off")["terms"] is None


@pytest.mark.parametrize("flag", [[], ["--network"]])
def test_a_relay_accepts_an_invitation(volunteer, newcomer, flag):
    network = load_network_file(Home(volunteer.home), volunteer.environment["LANTERNFISH_NETWORK"])
    (file := newcomer.folder / "invitation").write_text(
        link := str(Invitation.create("Friends", network, {}))
    )
    newcomer.start("relay", *flag, file if flag else link, "--upload=8Mbit", "--listen", *free_addresses(1))
    wait_for(lambda: load_network_file(Home(newcomer.home)) == network)


def test_a_refused_relay_never_gets_in_the_way_of_a_hidden_share(tmp_path):
    def read_choices_while_the_share_goes_on():
        if not claims:
            claims.append("tried")
            claims.append(roles.acquire("hidden", tentatively=True))
        return library.database.read_snapshot()

    library, claims = Library(Home(tmp_path)), ["not yet"]
    roles = SeedingRoles(library.database, read_choices_while_the_share_goes_on)
    roles.acquire("hidden", tentatively=True)
    claims.clear()
    with pytest.raises(Refused, match="another internet connection"):
        roles.acquire("relay")
    assert len(claims) == 2
