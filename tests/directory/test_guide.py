"""Runs the commands of docs/guides/founder.md as they are written, in real processes."""

import contextlib
import re
import shlex
import socket
from pathlib import Path

import pytest

from tests.cli.conftest import Person, free_addresses, wait_for

pytestmark = [pytest.mark.slow, pytest.mark.realtime]

GUIDE = Path(__file__).parents[2] / "docs" / "guides" / "founder.md"
KEYGEN, CREATE, RUN, RELAY, STATUS, REPLACE = re.findall(r"```sh\nlanternfish (.*)\n```", GUIDE.read_text())


def words(command, **values):
    return shlex.split(re.sub(r"\b[A-Z][A-Z_]+\b", lambda name: values[name[0]], command))


def found_a_network(folder, addresses, *flags):
    with contextlib.ExitStack() as stack:
        people = {
            name: stack.enter_context(Person(folder / name)) for name in [*"ABCDxyz", "seeder", "reader"]
        }
        at = dict(zip("ABCDxyz", addresses, strict=True))
        values = {f"KEY_{name}": people[name].run(*words(KEYGEN)).stdout.strip() for name in "ABCD"}
        values |= {f"ADDRESS_{name}": at[name] for name in "ABCD"}

        def publish(command, names):
            *argv, _, file = words(command, **values)
            with contextlib.chdir(people["A"].folder):
                text = people["A"].run(*argv, *flags).stdout
            for name in names:
                (people[name].folder / file).write_text(text)

        def start(name, command, **more):
            with contextlib.chdir(people[name].folder):
                return people[name].start(*words(command, ADDRESS=at[name], **more))

        def status(name):
            return people[name].ask(*words(STATUS))

        publish(CREATE, people)
        authorities = {name: start(name, RUN) for name in "ABC"}
        for relay in [
            start(n, RELAY, SIDE=s) for n, s in zip("xyz", ["seed", "download", "seed"], strict=True)
        ]:
            relay.wait_for("ready")
        assert status("A").items() >= {"relays": 3, "vouched_for": 3, "caught_cheating": []}.items()

        (people["A"].folder / "network.toml").rename(people["A"].folder / "earlier.toml")
        publish(REPLACE, "ABD")
        for authority in authorities.values():
            authority.terminate()
        authorities = {name: start(name, RUN) for name in "ABD"}
        authorities["D"].wait_for("ready")
        wait_for(lambda: status("D").items() >= {"relays": 3, "in_office": True}.items())

        # Both hold the old file, and now no list can be signed without the new key.
        authorities["A"].terminate()
        seeder, reader = people["seeder"], people["reader"]
        (seeder.folder / "note").write_text("founded")
        sharing = seeder.start(
            "share", seeder.folder / "note", "--public", "--network", seeder.folder / "network.toml"
        )
        reader.ask("get", sharing.wait_for("sharing")["link"], "--to", "out", "--network", "network.toml")
        assert reader.has("out")["note"] == b"founded"
        serial = status("x")["list"]["serial"]
        wait_for(lambda: status("x")["list"]["serial"] > serial)


def test_the_guide_founds_a_network_and_replaces_an_authority(tmp_path):
    found_a_network(tmp_path, free_addresses(7), "--testing")


def test_the_same_works_on_ipv6_alone(tmp_path):
    try:
        with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as sock:
            sock.bind(("::1", 0))
    except OSError:
        pytest.skip("this machine has no IPv6")
    addresses = [f"[::1]:{address.partition(':')[2]}" for address in free_addresses(7)]
    found_a_network(tmp_path, addresses, "--testing")
