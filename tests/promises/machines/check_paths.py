"""The fifth promise, judged by the paths that users' statuses name.

Packets show a relay's role only by their direction, which says nothing of somebody who seeds as fast as they
download. A status names each circuit with its role, whatever the rates.
"""

import bisect
from collections import defaultdict

from tests.promises.machines.record import at, check, last

BETWEEN_STATUSES_S = 6


def circuits_of(status):
    """Yields the role and the status of each circuit that a user's process has."""
    downloads = status.get("downloads", [])
    for download in downloads:
        for circuit in download.get("circuits", []):
            yield "download", circuit
    for share in status.get("shares", []) + [each["seeding"] for each in downloads if each.get("seeding")]:
        for circuit in share["circuits"]:
            yield "seed", circuit


def roles_at(r, user, machine, t):
    """The roles in which a user entered at a machine around that time. An unknown id may be any machine."""
    return {
        role
        for e in r.all("status", node=user)
        if abs(e["t"] - t) < BETWEEN_STATUSES_S
        for role, circuit in circuits_of(e["status"])
        if r.machines.get(circuit["relays"][0], machine) == machine
    }


def entrances(r):
    """For each relay's machine and each role, the first status in which each user entered there."""
    found = defaultdict(lambda: {"download": {}, "seed": {}})
    for e in r.all("status"):
        for role, circuit in circuits_of(e["status"]):
            first_hop = circuit["relays"][0]
            found[r.machines.get(first_hop, first_hop)][role].setdefault(e["node"], e)
    return found


def forge_one_guard_for_both_roles(r):
    seen = last(r.all("status"), lambda e: len(dict(circuits_of(e["status"]))) == 2)
    circuits = dict(circuits_of(seen["status"]))
    circuits["download"]["relays"][0] = circuits["seed"]["relays"][0]


@check("P7 P8", forge_one_guard_for_both_roles)
def no_machine_has_both_roles(r):
    """A machine that is nobody's first hop in one of the two roles cannot be next to both ends."""
    for machine, users in entrances(r).items():
        downloaders, seeders = ([at(e) for e in users[role].values()] for role in ("download", "seed"))
        yield (
            downloaders
            and seeders
            and f"{machine} was entered to download {downloaders} and to seed {seeders}"
        )


def meetings_with_public_seeders(r):
    """Yields a status, a relay at which it meets a public seeder, and the samples while that lasted."""
    samples, before = r.all("machines"), {}
    times = [e["t"] for e in samples]
    for e in r.all("status"):
        paths = {
            tuple(circuit["relays"])
            for role, circuit in circuits_of(e["status"])
            if role == "download" and circuit["public"]
        }
        process = e["node"], e["status"]["pid"]
        (since, earlier_paths), before[process] = before.get(process, (0, set())), (e["t"], paths)
        # A sample counts the packets since the one before it.
        during = samples[bisect.bisect(times, since + 1) + 1 : bisect.bisect(times, e["began"])]
        for last_hop in sorted({path[-1] for path in paths & earlier_paths} & r.machines.keys()):
            if during:
                yield e, r.machines[last_hop], during


def forge_contact(r):
    e, machine, during = next(meetings_with_public_seeders(r))
    during[0]["packets"][e["node"]][machine] = 1


@check("P7", forge_contact)
def no_last_hop_hears_its_downloader(r):
    """A public seeder connects straight to the last hop, so that hop must not hear from the downloader."""
    for e, machine, during in meetings_with_public_seeders(r):
        sent = sum(sample["packets"][e["node"]].get(machine, 0) for sample in during)
        yield sent and f"{at(e)}: sent {sent} packets to {machine}, where it was meeting a public seeder"
