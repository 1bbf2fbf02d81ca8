"""A catalogue's publisher and its mirrors in the simulator. The mirrors keep their copies in memory."""

from pathlib import Path

from lab import MBIT
from lab.memory_disk import MemoryDisk
from lab.rigs.daemon import SimulatedDaemon
from lab.world import Original, World
from lanternfish.archive.copies import mirrored_copy_folder
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.events import event_to_json
from lanternfish.client.tasks.catalogue_mirror import CatalogueMirror
from lanternfish.library.database import Database
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.node.user import UserNode
from lanternfish.runtime import Home

FOLDER = Path("/mirror")


class Publisher(SimulatedDaemon):
    """A daemon that publishes generated collections."""

    def publish(self, *originals: Original, **options) -> dict:
        """Publishes an edition with exactly these collections, and returns its summary."""
        for original in originals:
            for name, content in original.files.items():
                if not (path := self.folder / original.name / name).exists():
                    path.parent.mkdir(parents=True, exist_ok=True)
                    path.write_bytes(content)
        paths = [str(self.folder / original.name) for original in originals]
        summary = self.agree("publish", paths=paths, title="Harbour", **options)
        self.link, self.id = summary["link"], summary["id"]
        return summary


class Mirror:
    """A node that does nothing but mirror one catalogue. `options` are passed to `CatalogueMirror`."""

    def __init__(self, world: World, link: str, home: Path, up: float = 20 * MBIT, **options) -> None:
        def make(host, now):
            def report(event):
                host.events.append(event_to_json(event))

            self.disk.kill()
            user, uri = UserNode(host, world.network, now), CatalogueUri.parse(link)
            self.role = CatalogueMirror(user, uri, subscriptions, FOLDER, report, disk=self.disk, **options)
            host.spawn(self.role.run())
            return user

        subscriptions = SubscriptionTable(Database(Home(home)))
        self.disk = MemoryDisk()
        self.machine = world.sim.machine(f"mirror{len(world.sim.machines)}", up=up, down=100 * MBIT, nat=True)
        self.machine.start(make)

    def has(self, original: Original) -> bool:
        path = mirrored_copy_folder(original.uri, FOLDER) / original.name
        return bool(self.disk.stat(path)) and self.disk.contents(path) == original.files

    def serves(self, original: Original) -> bool:
        return original.uri in self.role.saved and not self.role.darkness
