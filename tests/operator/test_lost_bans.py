"""A founder's requests, while directories lose their disks, are replaced, or name a relay differently."""

from types import SimpleNamespace

import pytest

from lab.rigs.directory import Federation, directory_client, key_of, listing, secret
from lanternfish.directory import AuthoritySecret, relay_id
from lanternfish.directory.authority.ban_lists import BanList, SignedBans, format_ban, parse_ban
from lanternfish.operator import governing
from lanternfish.operator.governing import Governor, read_bans_file
from lanternfish.runtime import Home, Refused

LOST, LIFTED, LATER = "192.0.2.1/32", "192.0.2.2/32", "192.0.2.3/32"


class Founders(Federation):
    """A federation whose founders' requests wait in simulated time."""

    def govern(self, machine, home: Home) -> Governor:
        governor = Governor(home, machine.node, lambda ask: ask(self.sim.now), self.sim.now)
        self.sim.run_until(governor._is_caught_up.is_set, 120)
        return governor

    def bans_of(self, author, seen_by) -> set[str]:
        lists = seen_by.node.authority.bans.by_authority()
        return {
            format_ban(ban) for one, its in lists.items() if one.address == author.address for ban in its.bans
        }

    def replace_c(self) -> None:
        successors = self.network_of("abd").replacing(self.network)
        self.c.kill()
        for name in "abd":
            self.start(name, successors)
        self.sim.run_until(lambda: directory_client(self.d).consensus.header.network == successors, 120, 0.1)


@pytest.fixture
def federation(monkeypatch):
    federation = Founders().settled()
    sim = federation.sim
    monkeypatch.setattr(governing, "time", SimpleNamespace(sleep=sim.run, monotonic=lambda: sim.now))
    return federation


def targets_in(bans) -> dict[str, str]:
    return {format_ban(one): why for one, why in bans.items()}


def test_lost_bans_return_to_the_file_unless_the_founder_has_lifted_them_meanwhile(federation, tmp_path):
    a, b, c = federation.a, federation.b, federation.c
    c.kill()
    federation.govern(a, Home(tmp_path / "lost")).answer("ban", {"targets": [LOST, LIFTED]})
    b.kill()
    a.wipe()
    for authority in a, c:
        authority.restart()
    governor = federation.govern(a, home := Home(tmp_path / "new"))
    governor.answer("ban", {"targets": [LATER], "reason": "Drops cells"})
    with pytest.raises(Refused, match="has no ban"):
        governor.answer("unban", {"targets": [LIFTED, LATER]})
    b.restart()
    federation.periods(4)
    file = read_bans_file(home)
    assert targets_in(file.bans) == {LOST: "", LATER: "Drops cells"}
    assert file.version == a.node.authority.bans.own_version
    assert {one["target"] for one in governor.answer("bans", {})} == {LOST, LATER}


@pytest.mark.parametrize("method", ["ban", "unban"])
@pytest.mark.parametrize("trouble", ["down", "full disks"])
def test_a_change_is_confirmed_only_once_a_colleague_has_saved_it(federation, tmp_path, trouble, method):
    a, colleagues = federation.a, (federation.b, federation.c)
    governor = federation.govern(a, Home(tmp_path))
    governor.answer("ban", {"targets": [LIFTED]})
    for colleague in colleagues:
        colleague.host.write_through = lambda key, value: False
        if trouble == "down":
            colleague.kill()
    request = method, {"targets": [LOST if method == "ban" else LIFTED]}
    for _ in range(2):
        with pytest.raises(Refused, match="saved only here"):
            governor.answer(*request)
    federation.b.restart()
    governor.answer("ban", {"targets": [LATER]})
    a.wipe()
    a.restart()
    federation.c.kill()
    federation.govern(a, Home(tmp_path / "new"))
    assert federation.bans_of(a, a) == ({LOST, LIFTED, LATER} if method == "ban" else {LATER})


def test_a_successor_inherits_the_bans_and_can_lift_them(federation, tmp_path):
    a, b, c, d = federation.machines.values()
    id = relay_id(key_of(relay := federation.relays[0])).hex()
    for founder in a, c:
        federation.govern(founder, Home(tmp_path / founder.name)).answer("ban", {"targets": [id, LIFTED]})
    federation.periods(3)
    lists = []
    federation.sim.listeners.append(lambda machine, event: machine is relay and lists.append(event["event"]))
    federation.replace_c()
    governor = federation.govern(d, home := Home(tmp_path / "d"))
    governor.answer("ban", {"targets": [LATER]})
    federation.periods(3)
    governor.answer("unban", {"targets": [LIFTED]})
    federation.periods(6)
    assert "ready" not in lists and not listing(relay, b)
    assert federation.bans_of(d, a) == federation.bans_of(d, b) == {id, LATER}
    assert targets_in(read_bans_file(home).bans).keys() == {id, LATER}
    governor.answer("unban", {"targets": [id]})
    federation.sim.run_until(lambda: listing(relay, b), 90)


def test_what_a_stolen_key_has_signed_cannot_overrule_its_successor(federation, tmp_path):
    federation.c.node.authority.bans.decide({parse_ban(LIFTED): True}, federation.sim.now, 2**63)
    federation.periods(2)
    federation.replace_c()
    governor = federation.govern(federation.d, Home(tmp_path))
    federation.periods(3)
    governor.answer("unban", {"targets": [LIFTED]})
    federation.periods(3)
    assert not federation.bans_of(federation.d, federation.a) | federation.bans_of(federation.d, federation.d)


def test_a_home_of_the_earlier_format_keeps_its_own_bans_and_its_colleagues(federation, tmp_path):
    a, b, c = federation.a, federation.b, federation.c
    id, version = (
        relay_id(key_of(relay := federation.relays[0])),
        int(a.host.unix_time(federation.sim.now)) - 9,
    )
    for name in "ab":
        signer = AuthoritySecret(secret(name))
        unsigned = SignedBans(signer.public.signing, version, bans=BanList([id, parse_ban(LIFTED)]).encode())
        saved = unsigned._replace(signature=signer.sign(unsigned.statement)).encode()
        a.memory[f"signed-bans-{signer.public.signing.hex()}"] = saved
    (home := Home(tmp_path)).write_file_atomically(
        "bans.txt", f"# version {version}\n{id.hex()}  # Drops\n{LIFTED}\n"
    )
    a.restart()
    governor = federation.govern(a, home)
    assert [(one["holds"], one["reason"]) for one in governor.answer("bans", {})] == [
        (True, "Drops"),
        (True, None),
    ]
    governor.answer("unban", {"targets": [LIFTED]})
    federation.periods(4)
    assert not listing(relay, c) and federation.bans_of(a, c) == {id.hex()}
    assert federation.bans_of(b, b) == {id.hex(), LIFTED}


@pytest.mark.parametrize("when", ["before the start", "during the start"])
def test_a_copied_file_adds_its_bans_and_loses_no_line_in_silence(federation, tmp_path, caplog, when):
    def copy():
        home.write_file_atomically(
            "bans.txt", f"# version {version}\n{LOST}  # Theirs\n{LIFTED}  # Lifted here\n"
        )

    a, home = federation.a, Home(tmp_path)
    version = int(a.host.unix_time(federation.sim.now)) - 9
    governor = federation.govern(a, home)
    governor.answer("ban", {"targets": [LIFTED, LATER]})
    governor.answer("unban", {"targets": [LIFTED]})
    a.restart()
    copy() if when == "before the start" else federation.sim.after(0, copy)
    federation.govern(a, home).answer("ban", {"targets": [LATER]})
    file = read_bans_file(home)
    assert targets_in(file.bans) == {LATER: "", LOST: "Theirs"} and federation.bans_of(a, a) == {LATER, LOST}
    assert targets_in(file.set_aside) == {LIFTED: "Lifted here"} and "not in force" in caplog.text


@pytest.mark.parametrize("form", ["{}", "{}/24", "::ffff:{}", "::ffff:{}/120"])
def test_bans_are_said_to_hold_exactly_while_they_keep_a_relay_out(federation, tmp_path, form):
    def verdicts():
        return [(one["holds"], one["keeps_out"]) for one in c.answer("bans", {})]

    id = relay_id(key_of(relay := federation.relays[0])).hex()
    a, b, c = (federation.govern(federation.machines[name], Home(tmp_path / name)) for name in "abc")
    a.answer("ban", {"targets": [id]})
    federation.periods(2)
    assert verdicts() == [(False, [])]
    assert b.answer("ban", {"targets": [form.format(relay.address[0])]})[0]["holds"]
    federation.periods(5)
    assert not listing(relay, federation.c) and verdicts() == [(True, [id])] * 2
    a.answer("unban", {"targets": [id]})
    federation.periods(1)
    assert verdicts() == [(False, [])]
