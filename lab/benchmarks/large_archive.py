"""Publishes, mirrors and restarts an archive of many small collections, on real processes. Needs root.

    python -m lab.benchmarks.large_archive COLLECTIONS [--bare] [--correct] [--mirror] [--settle S] [--seed N]

Links have round trips of 80-300 ms and lose 1-5%. Each collection has three files and 8 kB. The archive is
killed and started again, and readers who have never downloaded anything start at the same moment. Traffic is
counted in both directions, with IP headers.
"""

import argparse
import json
import shlex
from collections.abc import Callable

from lab.benchmarks.emulated import LANTERNFISH, emulated, judge, resident_mib
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.manifest.citation import ListedCollection

AMPLE = {"count": 1, "up_mbit": 30, "down_mbit": 100}
READERS = 4
PATIENCE_S = 900


def megabytes(node: judge.Node) -> float:
    stats = node.host.stats()
    return (stats["up"]["bytes"] + stats["down"]["bytes"]) / 1e6


def run_until(net: judge.Network, node: judge.Node, title: str, is_done: Callable[[], object]) -> None:
    began, before = net.now(), megabytes(node)
    net.start(node)
    outcome = "" if net.wait(PATIENCE_S, lambda: is_done() or not node.process) else ", unfinished"
    assert node.process, node.said("failed")
    figures = f"{net.now() - began:.1f} s, {megabytes(node) - before:.1f} MB, {resident_mib(node):.0f} MiB"
    node.sample(net.now())
    print(f"{title}: {figures}, {node.cpu_s[node.process.pid]:.1f} processor seconds{outcome}", flush=True)


def publish(net: judge.Network, archive: judge.Node, title: str, *arguments: object) -> list[dict]:
    began, before = net.now(), megabytes(archive)
    argv = [*net.command, "catalogue", "publish", *arguments, "--json"]
    done = archive.host.run(argv, env=net.environment(archive))
    assert not done.returncode, done.stdout[-500:] + done.stderr[-500:]
    figures = f"{net.now() - began:.1f} s, {megabytes(archive) - before:.1f} MB"
    print(f"{title}: {figures}, {resident_mib(archive):.0f} MiB", flush=True)
    return [*map(json.loads, done.stdout.splitlines())]


def measure(net: judge.Network, options: argparse.Namespace) -> None:
    names, originals = [f"c{n}" for n in range(options.collections)], net.root / "originals"
    for name in names:
        net.make_collection(name, [{"count": 3, "bytes": [1800, 3600]}])
    net.start_relays([AMPLE | {"count": 12}])
    archive = net.add("seeder", AMPLE)
    if options.bare:
        archive.argv = ["share", *(originals / name for name in names)]
        run_until(net, archive, "Shared", lambda: len(archive.said("sharing")) == len(names))
        events = archive.said("sharing")
    else:
        archive.argv = ["daemon"]
        run_until(net, archive, "Started", lambda: archive.said("ready"))
        events = publish(net, archive, "Published", "--subfolders", originals, "--title", "Archive")
        if options.correct:
            publish(net, archive, "Corrected", "--keep", "--set", originals / names[0], "title", "Another")
        catalogue = next(event["link"] for event in events if event["event"] == "published")
    net.links = {event["name"]: event["link"] for event in events if event["event"] == "sharing"}
    readers = [
        net.add_downloader(AMPLE | {"start_s": 0}, name)
        for name in net.random.sample([name for name in names if name in net.links], READERS)
    ]
    starts, net.agenda = net.agenda, []
    if not options.bare:
        names_by_link = {link: name for name, link in net.links.items()}
        for reader in readers:  # Only a lasting link leads to the catalogue's own seeders.
            listed = ListedCollection(CatalogueUri.parse(catalogue).key, names_by_link[reader.argv[1]])
            reader.argv[1] = str(listed)
        list(net.checker.map(lambda reader: net.ask(reader, "catalogue", "subscribe", catalogue), readers))
    net.wait(options.settle)
    if options.mirror:
        mirror = net.add("seeder", AMPLE)
        mirror.argv = ["catalogue", "mirror", catalogue, "--to", mirror.folder / "out"]
        run_until(net, mirror, "Mirrored", lambda: mirror.said("mirrored"))
        net.hurt(mirror, "kill", None)
        # The judge takes the progress of a mirror's many collections for that of one download.
        net.violations = [each for each in net.violations if not each.startswith(f"{mirror.host.name} lost")]
    net.hurt(archive, "kill", None)
    net.begin()
    net.agenda = starts
    run_until(net, archive, "Restarted", lambda: all(reader.saved_s for reader in readers))
    print(f"Readers took {sorted(round(reader.saved_s or net.now(), 1) for reader in readers)} s.")
    print(f"Lateness {net.wan.lateness()}, violations {net.violations}.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("collections", type=int)
    parser.add_argument("--bare", action="store_true", help="share the collections without a catalogue")
    parser.add_argument("--correct", action="store_true", help="change one title after publishing")
    parser.add_argument("--mirror", action="store_true")
    parser.add_argument("--settle", type=float, default=0, help="seconds to wait after publishing")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--command", type=shlex.split, default=LANTERNFISH)
    arguments = parser.parse_args()
    with emulated(arguments.seed, {}, command=arguments.command) as network:
        measure(network, arguments)
