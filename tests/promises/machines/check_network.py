"""The promises about memory, speed, anonymity and the list of relays."""

import bisect
import json
import math
import re
import statistics
from collections import Counter, defaultdict

from tests.promises.machines.check_paths import roles_at
from tests.promises.machines.record import at, check, last

RELAY_MIB, CLIENT_MIB, CLIENT_GROWTH_MIB, CLIENT_GROWTH_FILES = 256, 400, 64, 64
CARRIED_PACKETS = 200  # A relay is next to somebody once it has carried more of their data than this.
STEADY_PACKETS = 100  # In one sample of two seconds.
OUTAGES = "kill", "power cut", "restart", "pause", "cut", "old home", "empty home", "other side"
STALL_BOUND_MS = 50
SEVERAL_PROCESSES = "reader", "reseeder", "visitor", "rival", "household"  # The roles that run them at once.


def usage(r, *, relays):
    """Run -> its samples of (time, resident MiB, highest MiB, open files)."""
    samples = defaultdict(list)
    for e in r.all("machines"):
        for number, sample in e["usage"].items():
            if int(number) in r.runs and (r.role(r.runs[int(number)]) == "relay") == relays:
                samples[int(number)].append((e["t"], sample))
    return samples


def forge_memory(relays):
    return lambda r: next(iter(usage(r, relays=relays).values()))[-1][1].__setitem__(1, 1000)


@check("P6", forge_memory(relays=True))
def relay_memory_is_bounded(r):
    for number, samples in usage(r, relays=True).items():
        highest = max(sample[1] for _, sample in samples)
        yield highest > RELAY_MIB and f"{at(r.runs[number])}: a relay used {highest} MiB"


@check("P21", forge_memory(relays=False))
def client_memory_is_bounded(r):
    """Also compares the second quarter of a long life with its last quarter. This covers directories too."""
    for number, samples in usage(r, relays=False).items():
        run, highest, quarter = r.runs[number], max(sample[1] for _, sample in samples), len(samples) // 4
        yield highest > CLIENT_MIB and f"{at(run)}: {r.command(run)} used {highest} MiB"
        for index, most, unit in (0, CLIENT_GROWTH_MIB, "MiB"), (2, CLIENT_GROWTH_FILES, "open files"):
            if samples[-1][0] - samples[0][0] > 240:
                early, late = (
                    statistics.median(s[index] for _, s in part)
                    for part in (samples[quarter : 2 * quarter], samples[-quarter:])
                )
                yield (
                    late - early > most and f"{at(run)}: {r.command(run)} grew from {early} to {late} {unit}"
                )


@check("P77", lambda r: r.all("machines")[-1]["sent_bytes"].update(relay0=10**12))
def relays_keep_to_upload(r):
    """Counts only the periods of about ten seconds in which a relay used more than half of its limit."""
    samples = r.all("machines")
    for earlier, later in list(zip(samples, samples[5:], strict=False))[::-5]:
        for relay in r.all("node", role="relay"):
            sent = later["sent_bytes"][relay["node"]] - earlier["sent_bytes"][relay["node"]]
            share = sent * 8e-6 / (later["t"] - earlier["began"]) / relay["upload_mbit"]
            if share > 0.5:
                yield share > 1.03 and f"{later['t']:.1f} s: {relay['node']} sent {share:.0%} of its limit"


def statuses_under(r, attack):
    """For each attack on a relay, the statuses of one process, from just before it until its end."""
    for node in r.all("node", role="relay"):
        kinds = ("fault", "healed")
        for began, ended in zip(
            *(r.all(kind, node=node["node"], fault=attack) for kind in kinds), strict=False
        ):
            seen = [e for e in r.all("status", node=node["node"]) if began["t"] - 5 < e["t"] < ended["t"]]
            if len(seen) > 1 and len({e["status"]["pid"] for e in seen}) == 1:
                yield seen


def forge_throttling(r):
    last(statuses_under(r, "lies"))[-1]["status"]["links"]["uplink_rate"] = 1


@check("P5 P89", forge_throttling)
def liars_throttle_no_relay(r):
    """No relay's line is slower than its --upload. Only the calm is judged, when no line is cut either."""
    for seen in statuses_under(r, "lies"):
        if seen[0]["t"] > r.calm:
            rates = [e["status"]["links"]["uplink_rate"] for e in seen]
            yield (
                min(rates) < 0.8 * rates[0] and f"{at(seen[0])}: cut its rate from {rates[0]} to {min(rates)}"
            )


def forge_spent_quota(r):
    for seen in statuses_under(r, "flood"):
        seen[-1]["status"]["month"]["used_bytes"] += 10**9


@check("P77", forge_spent_quota)
def floods_cost_only_their_bytes(r):
    samples = r.all("machines")
    for first, *_, final in statuses_under(r, "flood"):
        before = [e for e in samples if e["t"] < first["began"]][-1:]
        after = [e for e in samples if e["began"] > final["t"]][:1]
        # A wrong clock may be in another month, and a line that is cut does not count what the relay sends.
        blind = [
            r.suffered(first["node"], kind, first["t"] - 15, final["t"]) for kind in ("wrong clock", "cut")
        ]
        if before and after and not any(blind):
            real = after[0]["line_bytes"][first["node"]] - before[0]["line_bytes"][first["node"]]
            counted = final["status"]["month"]["used_bytes"] - first["status"]["month"]["used_bytes"]
            yield (
                counted > 1.1 * real and f"{at(first)}: counted {counted} bytes, but its line carried {real}"
            )


def pongs_of(r, run, start, end):
    events = r.runs[run]["events"]
    return [e["event"] for e in events if e["event"].get("event") == "pong" and start < e["t"] < end]


def added_delay_ms(r, siege):
    """How far the siege raised the 99th percentile. Each echo is measured from its own circuit's median."""
    quiet, loud = [], []
    for run in siege["runs"]:
        before, during = (
            [pong["rtt_ms"] for pong in pongs_of(r, run, *siege[phase])] for phase in ("quiet", "loud")
        )
        if not (before and during):
            return math.inf
        quiet += [ms - statistics.median(before) for ms in before]
        loud += [ms - statistics.median(before) for ms in during]
    quiet_ms, loud_ms = (sorted(each)[math.ceil(0.99 * len(each)) - 1] for each in (quiet, loud))
    return loud_ms - quiet_ms


def forge_late_echoes(r):
    """Only two echoes in a hundred are late."""
    siege = r.all("siege")[0]
    for pong in [pong for run in siege["runs"] for pong in pongs_of(r, run, *siege["loud"])][::50]:
        pong["rtt_ms"] += 1000


@check("P5", forge_late_echoes)
def strangers_delay_nobody(r):
    for siege in r.all("siege"):
        added = added_delay_ms(r, siege)
        yield added > STALL_BOUND_MS and f"{at(siege)}: strangers added {added:.0f} ms to the 99th percentile"


# Anonymity.


def carried(sample, sender, receiver):
    """The packets that flowed as data do, with a few acknowledgements, and unlike failing handshakes."""
    there, back = sample["packets"][sender].get(receiver, 0), sample["packets"][receiver].get(sender, 0)
    return there if 0 < 3 * back < there else 0


def carried_for(r, user, sample, sender, receiver):
    """As `carried`, between a user and a relay. Somebody who has both roles needs a stricter measure.

    Such a user's acknowledgements and retries to a download guard in trouble look like data. So the flow must
    be steady, both ends must be up, and most of the user's other packets must go the same way. So do a
    stalled download's requests, and the user's own circuits must therefore not explain the flow.
    """
    count = carried(sample, sender, receiver)
    if count and r.nodes[user].get("seeds") and r.nodes[user].get("downloads"):
        ends = [(name, fault) for name in (sender, receiver) for fault in OUTAGES]
        if count < STEADY_PACKETS or any(r.suffered(*end, sample["t"] - 10, sample["t"]) for end in ends):
            return 0
        relay, other_role = (receiver, "download") if user == sender else (sender, "seed")
        if roles_at(r, user, relay, sample["t"]) == {other_role}:
            return 0
        sent = sum(sample["packets"][user].values())
        received = sum(packets.get(user, 0) for packets in sample["packets"].values())
        return count if (sent > 2 * received if user == sender else received > 2 * sent) else 0
    return count


def relays_between_both_ends(r, across_new_keys):
    """Compares the relays that fed each download with those that its sources fed at the time.

    The direction of the data shows in which role a packet was sent, so this covers people who do both.
    """
    samples = r.all("machines")
    times = [e["t"] for e in samples]
    for task in r.all("begin"):
        if "link" in task and "folder" in task:
            during = samples[
                bisect.bisect(times, task["t"]) + 1 : bisect.bisect(times, r.ends.get(task["task"], r.end))
            ]
            sources = {e["source"] for e in r.all("original", link=task["link"])}
            sources |= {
                e["node"] for e in r.all("want", link=task["link"]) if r.nodes[e["node"]].get("seeds")
            }
            sources -= {task["node"], None}
            for relay in (e["node"] for e in r.all("node", role="relay")):
                new_keys = [e["t"] for e in r.all("rollback", node=relay, new_key=True)]
                fed, feeding = Counter(), defaultdict(Counter)  # Packets, under each key that the relay had.
                for e in during:
                    if (key := bisect.bisect(new_keys, e["t"])) == bisect.bisect(new_keys, e["t"] - 5):
                        fed[key] += carried_for(r, task["node"], e, relay, task["node"])
                        for source in sources:
                            feeding[source][key] += carried_for(r, source, e, source, relay)
                near = {key for key in fed if fed[key] > CARRIED_PACKETS}
                for source in sources if near and (len(fed) > 1 or not across_new_keys) else ():
                    far = {key for key, count in feeding[source].items() if count > CARRIED_PACKETS}
                    both = far and not far & near if across_new_keys else far & near
                    yield both and f"{at(task)}: {relay} was next to it and to {source}, during one download"


def forge_both_ends(r):
    for e in r.all("machines"):
        for source in r.all("node", seeds=True):
            for relay in r.all("node", role="relay"):
                e["packets"][source["node"]][relay["node"]], e["packets"][relay["node"]][source["node"]] = (
                    1000,
                    50,
                )


def forge_both_ends_with_new_keys(r):
    """Gives a relay a new key at every fifth sample, and makes it serve the two ends in turn."""
    for n, e in enumerate(r.all("machines")):
        if n % 5 == 0:
            r.all("rollback", node="relay0", new_key=True).append({"t": e["t"] - 0.01})
        for name in r.nodes:
            e["packets"][name]["relay0"], e["packets"]["relay0"][name] = (
                (1000, 50) if n // 5 % 2 else (50, 1000)
            )


@check("P7", forge_both_ends)
def no_relay_between_both_ends(r):
    yield from relays_between_both_ends(r, across_new_keys=False)


@check("P8", forge_both_ends_with_new_keys)
def no_machine_between_both_ends(r):
    yield from relays_between_both_ends(r, across_new_keys=True)


def forge_own_guard(r):
    for e in r.all("machines"):
        e["packets"]["lender"]["relay0"], e["packets"]["relay0"]["lender"] = 1000, 50
        e["packets"]["household"]["relay0"] = 1


def had_process(r, node, start, end):
    runs = (run for run in r.runs.values() if run["node"] == node)
    return any(run["t"] <= end and (not run["exit"] or run["exit"]["t"] >= start) for run in runs)


@check("P7", forge_own_guard)
def own_guard_meets_no_seeder(r):
    """Only the household downloads from the lender, so whatever the lender feeds is in its transfer."""
    samples = r.all("machines")
    times = [e["t"] for e in samples]
    lent = {e["link"] for e in r.all("original", source="lender")}
    for run in r.runs.values():
        if run["node"] == "household" and run.get("link") in lent and run["exit"]:
            during = range(bisect.bisect(times, run["t"]) + 2, bisect.bisect(times, run["exit"]["t"]))
            for relay in (e["node"] for e in r.all("node", role="relay")):
                # Retries to a relay that has no process look like data, but nobody is there to see them.
                seen = (n for n in during if had_process(r, relay, samples[n - 1]["began"], times[n]))
                if sum(carried(samples[n], "lender", relay) for n in seen) > CARRIED_PACKETS:
                    sent = sum(samples[n]["packets"]["household"].get(relay, 0) for n in during)
                    yield sent and f"{at(run)}: sent {sent} packets to {relay}, which its seeder was feeding"


def forge_both_kinds(r):
    for name in (r.all("node", role=role)[0]["node"] for role in ("reader", "seeder")):
        r.all("machines")[0]["packets"][name]["relay0"] = 1


@check("P7 P8", forge_both_kinds)
def no_machine_sees_both_kinds(r):
    """No relay's machine ever hears from both somebody who only seeds and somebody who only downloads."""
    heard = defaultdict(set)
    for e in r.all("machines"):
        for sender, sent in e["packets"].items():
            for to in sent:
                heard[to].add(sender)
    for relay in r.all("node", role="relay"):
        seeders, readers = (
            sorted(name for name in heard[relay["node"]] if r.nodes[name]["role"] in roles)
            for roles in (("seeder", "lender", "sharer", "guest"), ("reader", "rival", "visitor"))
        )
        if seeders or readers:
            yield seeders and readers and f"{relay['node']} heard from {seeders} and from {readers}"


@check("P65", lambda r: r.all("machines")[0]["packets"]["reader0"].update(reader1=1))
def only_relays_are_contacted(r):
    pairs = {(sender, to) for e in r.all("machines") for sender, sent in e["packets"].items() for to in sent}
    for sender, to in sorted(pairs):
        if r.nodes[sender]["role"] not in ("relay", "directory", "hostile"):
            yield r.nodes[to]["role"] not in ("relay", "directory") and f"{sender} sent packets to {to}"


@check(
    "P66",
    lambda r: last(r.all("status"), lambda e: r.role(e) == "relay")["status"].update(
        to=r.nodes["reader0"]["address"]
    ),
)
def logs_name_nobody(r):
    users = [e["address"] for e in r.all("node") if e["role"] not in ("relay", "directory")]
    names = {e["name"] for e in r.all("original")}
    words = "|".join(map(re.escape, [*users, *names]))
    secret = re.compile(rf"lanternfish(-catalogue)?:[a-z2-7]{{20}}|\b({words})\b")
    for kind, field in ("event", "event"), ("status", "status"), ("stderr", "text"):
        for e in r.all(kind):
            if r.role(e) in ("relay", "directory") or (
                kind == "stderr" and r.runs[e["run"]]["argv"][0] in ("daemon", "gateway")
            ):
                found = secret.search(text := json.dumps(e[field]))
                yield found and f"{at(e)}: its {kind} has {found[0]}: {text[:200]}"


@check("P67", lambda r: r.all("modes")[0]["modes"].update(home=0o755))
def homes_are_private(r):
    for e in r.all("modes"):
        for name, mode in e["modes"].items():
            yield mode & 0o077 and f"{at(e)}: {name} has the mode {mode:o}"


# Directories.


def serials(r):
    for e in r.all("status"):
        held = e["status"].get("list") or e["status"].get("relay_list") or e["status"]
        if held.get("serial"):
            yield e, held


def forge_older_list(r):
    last(serials(r), lambda seen: r.role(seen[0]) == "relay")[1].update(serial=1, counter=0)


@check("P10 P11 P82", forge_older_list)
def lists_never_go_back(r):
    """Where a home has several processes at once, each is compared only with itself.

    A later list, which has a higher counter, may have an earlier date if most directories' clocks were wrong.
    A build without counters stores an unchanged list only once a minute, so its restart may lose that much.
    """
    before = {}
    for e, held in serials(r):
        holder = e["node"], r.role(e) in SEVERAL_PROCESSES and e["status"]["pid"]
        (earlier, was), before[holder] = before.get(holder, (None, None)), (e, held)
        if earlier and not r.forgot(e["node"], earlier["began"], math.inf, e["t"]):
            slack_s = 63 * (earlier["status"]["pid"] != e["status"]["pid"] and "counter" not in held)
            lost_s, gained = was["serial"] - held["serial"], held.get("counter", 0) - was.get("counter", 0)
            if lost_s > slack_s and not (gained > 0 and most_clocks_were_wrong(r, e["t"])):
                yield f"{at(e)}: its list is {lost_s} s older than it was"
            else:
                yield gained < 0 and f"{at(e)}: its list's counter fell by {-gained}"


def most_clocks_were_wrong(r, until):
    """Whether two directories have had a wrong clock at the same moment."""
    names = [e["node"] for e in r.all("node", role="directory")]
    moments = [e["t"] for e in r.all("fault", fault="wrong clock") if e["node"] in names and e["t"] < until]
    return any(sum(r.suffered(name, "wrong clock", t, t) for name in names) > 1 for t in moments)


@check(
    "P10",
    lambda r: last(r.all("status"), lambda e: r.role(e) == "directory")["status"].update(caught_cheating=[0]),
)
def directories_sign_once(r):
    for e in r.all("status"):
        if r.role(e) == "directory":
            yield (
                e["status"]["caught_cheating"]
                and f"{at(e)}: caught cheating: {e['status']['caught_cheating']}"
            )
    for e in r.events("equivocation"):
        yield f"{at(e)}: reported two signatures for one period"


def forge_delisting(r):
    relay = last(r.all("node", role="relay"), lambda e: not r.all("changed side", node=e["node"]))
    r.all("status", node=relay["node"])[-1]["status"]["registration"]["listed"] = False


@check("P11 P78 P83", forge_delisting)
def network_recovers(r):
    """At the end, every directory has a fresh list and every relay is on it."""
    for node in r.all("node", role="directory") + r.all("node", role="relay") if r.end - r.calm > 60 else ():
        e = r.all("status", node=node["node"])[-1]
        age = e["status"].get("list", e["status"]).get("age_s")
        registration = e["status"].get("registration", {"listed": True})
        if r.end - e["t"] > 20 or age is None or age > 60:
            yield f"{at(e)}: its last answer, of {r.end:.0f} s in all, showed a list of age {age}"
        elif not (r.all("changed side", node=node["node"]) and "other side" in str(registration)):
            yield not registration["listed"] and f"{at(e)}: is not listed: {registration}"
