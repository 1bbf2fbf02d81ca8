"""The promises about mirrors that are called, and about a publisher that switches off."""

from tests.promises.machines.record import at, check

DELETION_TAKES_S = 15
CALL_HEARD_S = 45  # Mirrors poll the ring four times a minute, and may then have to make room.


@check("P53", lambda r: r.all("occupied")[-1].update(bytes=10**9))
def mirrors_keep_within_their_disks(r):
    for e in r.all("occupied"):
        if e["bytes"]:
            yield e["bytes"] > r.nodes[e["node"]]["disk"] and f"{at(e)}: its copies took {e['bytes']} bytes"


def absences(r):
    return zip(*(r.all(kind, fault="switched off") for kind in ("fault", "healed")), strict=False)


def forge_deletion(r):
    e, (_, healed) = r.events("released")[0], next(absences(r))
    r.all("fault", fault="switched off")[0]["t"], e["t"] = 0, healed["t"] - 1


@check("P53", forge_deletion)
def nothing_is_deleted_without_the_publisher(r):
    for e in r.events("released"):
        off = [
            began["t"] for began, ended in absences(r) if began["t"] + DELETION_TAKES_S < e["t"] < ended["t"]
        ]
        stood_still = off and r.suffered(e["node"], "pause", off[0], e["t"])
        yield (
            off
            and not stood_still
            and f"{at(e)}: deleted a copy, though the publisher left at {off[0]:.1f} s"
        )


@check("P135", lambda r: r.all("safe")[0]["held"].popitem())
def switching_off_is_safe(r):
    for e in r.all("safe"):
        lacking = [name for name, link in e["links"].items() if e["held"].get(name) != r.originals[link]]
        yield lacking and f"{at(e)}: was told to switch off, but its mirror lacks {lacking}"


def forge_deafness(r):
    for e in r.events("manifest"):
        e["event"]["link"] = "forged"
    r.all("calling").append(r.all("calling")[0] | {"t": r.all("calling")[0]["t"] + CALL_HEARD_S})


@check("P136", forge_deafness)
def calls_are_answered(r):
    """A call that ends early need not be answered."""
    for link in dict.fromkeys(e["link"] for e in r.all("calling")):
        first, *_, final = [e for e in r.all("calling") if e["link"] == link] * 2
        came = any(e["event"]["link"] == link and r.role(e) == "volunteer" for e in r.events("manifest"))
        if came or final["t"] >= first["t"] + CALL_HEARD_S:
            yield not came and f"{at(first)}: called until {final['t']:.1f} s, and no mirror came"
