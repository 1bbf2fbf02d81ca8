"""Every role works under its systemd unit, and on a Python that was built for an old C library."""

import contextlib
import os
import re
import shutil
import socket
import ssl
import sys
from pathlib import Path

import pytest

import lanternfish
from lanternfish.store.hashers import BYTES_BEFORE_HELPERS_START
from tests.cli.conftest import Person, free_addresses
from tests.store.rig import put

DEPLOY = Path(__file__).parents[2] / "deploy"
# What conda-forge's Python 3.11 lacks of Debian's, by module. Each is the beginning of some names.
LACKING = {
    "os": ("memfd_create", "MFD_", "pidfd_open", "P_PIDFD", "RWF_", "copy_file_range"),
    "socket": (
        "IPPROTO_MPTCP",
        "IPV6_DONTFRAG",
        "IPV6_PATHMTU",
        "IPV6_RECVPATHMTU",
        "SO_INCOMING",
        "TCP_NOTSENT",
    ),
    "fcntl": ("F_ADD_SEALS", "F_GET_SEALS", "F_SEAL_"),
    "select": ("EPOLLEXCLUSIVE",),
    "signal": ("pidfd_send_signal",),
    "mmap": ("MADV_FREE",),
}
OLD_BUILD = f"""
for module, beginnings in {LACKING}.items():
    names = vars(__import__(module))
    for name in [name for name in names if name.startswith(beginnings)]:
        del names[name]
"""
needs_systemd = pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd names the calls")


def test_the_source_asks_before_it_uses_what_such_a_python_lacks():
    uses = "|".join(rf"\b({module})\.((?:{'|'.join(names)})\w*)" for module, names in LACKING.items())
    found = [
        (path, *filter(None, groups))
        for path in Path(lanternfish.__file__).parent.rglob("*.py")
        for groups in re.findall(uses, path.read_text("utf-8"))
    ]
    assert found
    assert [use for use in found if 'hasattr({1}, "{2}")'.format(*use) not in use[0].read_text("utf-8")] == []


@pytest.mark.slow
@pytest.mark.cores(2)
@pytest.mark.realtime
@pytest.mark.parametrize(
    "setting",
    [
        pytest.param("units", marks=needs_systemd),
        pytest.param("units of 0.4.0", marks=needs_systemd),
        "old C library",
    ],
)
def test_a_network_carries_a_download(tmp_path, setting):
    def deploy(role, name):
        person = stack.enter_context(Person(tmp_path / name, network_file))
        if setting == "old C library":
            (person.folder / "sitecustomize.py").write_text(OLD_BUILD)
            person.environment["PYTHONPATH"] += f"{os.pathsep}{person.folder}"
        else:
            unit = (DEPLOY / f"lanternfish-{role}.service").read_text()
            unit = unit if setting == "units" else unit.replace("SystemCallFilter=sched_setattr\n", "")
            (path := person.folder / "unit").write_text(unit)
            person.command[:0] = sys.executable, str(Path(__file__).with_name("confinement.py")), str(path)
        return person

    network_file, files = tmp_path / "network.toml", {"talk": os.urandom(500_000)}
    address, *others = free_addresses(4)
    with contextlib.ExitStack() as stack:
        founder = deploy("directory", "founder")
        member = f"{founder.run('directory', 'keygen').stdout.strip()}@{address}"
        network_file.write_text(founder.run("network", "create", "--testing", "--directory", member).stdout)
        services = [founder.start("directory", "run", "--listen", address)]
        for number, (listen, side) in enumerate(zip(others, ("seed", "download", "download"), strict=True)):
            volunteer = deploy("relay", f"relay{number}")
            services.append(
                volunteer.start("relay", "--listen", listen, "--upload", "50Mbit", "--side", side)
            )
        archivist, reader = deploy("daemon", "archivist"), deploy("daemon", "reader")
        for service in services:
            service.wait_for("ready")
        services += archivist.daemon(), reader.daemon()

        link = archivist.ask("share", put(archivist.folder / "talks", files), "--public")["link"]
        assert reader.ask("get", link, "--to", reader.folder / "out")["event"] == "saved"
        assert reader.has("out/talks") == files
        films = put(archivist.folder / "films", {"reel": b""})
        os.truncate(films / "reel", BYTES_BEFORE_HELPERS_START)
        assert archivist.ask("share", films, "--public")["event"] == "sharing"
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        for listen in address, others[-1]:
            with tls.wrap_socket(socket.create_connection(listen.split(":"), 60)) as stream:
                assert stream.version()
        assert volunteer.ask("status")["circuits"] >= 0
        for service in services:
            service.process.terminate()
        assert [service.process.wait(120) for service in services] == [0] * len(services)
