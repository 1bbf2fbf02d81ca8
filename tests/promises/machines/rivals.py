"""Work that gets in its own way: two commands on one destination or one home, and secrets that move."""

import shutil
import signal
from pathlib import Path

from tests.promises.machines.town import Town

HEAD_START_S = 30  # How long one command stays stopped while it waits for its rival to catch up.


class Rivals(Town):
    def compete(self, node, random):
        how = random.choice(["one name", "one name", "one link", "update", "update"])
        with self.fresh_folder(node, "atlas" if how == "update" else "minutes") as folder:
            if how == "update":  # The first update stands still while the second overtakes it.
                self.get(node, self.links["atlas0"], folder)
                runs = [self.enter(node, folder, "atlas1", "--update", stop_at=0.01)]
                runs[0].wait(or_until=lambda: runs[0].was_stopped)
                runs.append(self.enter(node, folder, "atlas2", "--update"))
            else:  # Both stop when they have every piece, and then move their files into place together.
                labels = "minutes0", "minutes1" if how == "one name" else "minutes0"
                runs = [self.enter(node, folder, label, stop_at=1) for label in labels]
            with self.stage.task(node, "two commands at once", folder=folder):
                self.release_together(runs)
            with node.hands_on_disk:
                files, numbers = self.stage.contents(folder), [run.number for run in runs]
                self.stage.note("contest", node=node.name, folder=folder, how=how, runs=numbers, files=files)

    def enter(self, node, folder, label, *flags, stop_at=None):
        link = self.links[label]
        self.stage.note("want", node=node.name, folder=folder, link=link, only=None)
        about = {"folder": folder, "link": link, "may_fail": True, "looked_at_later": True}
        # A stopped command holds up the others of its home, so only those of two homes overtake each other.
        if node.name == "rival1" and node.runs:
            flags += "--home", node.disk / "second home"
        return node.start("get", link, "--to", folder.parent, *flags, stop_at=stop_at, **about)

    def release_together(self, runs):
        def standing():
            return [run.was_stopped or run.ended.is_set() for run in runs]

        def resumed_and_ended():
            for run in runs:
                run.send(signal.SIGCONT)
            return all(run.ended.is_set() for run in runs)

        self.stage.until(lambda: any(standing()))
        patience = self.stage.now() + HEAD_START_S
        self.stage.until(lambda: all(standing()) or self.stage.now() > patience)
        self.stage.until(resumed_and_ended)

    def borrow(self, node, random):
        """Downloads from a public seeder, while another command in the same home is sharing."""
        with self.fresh_folder(node, "loans") as folder:
            self.get(node, self.links["loans"], folder, "--circuits", 6)
        self.calm.wait(random.uniform(2, 10))

    def edit_catalogue(self, node, random):
        """Leaves a file and a folder out of one edition, moves one of them, and asks for the next edition."""
        number, holdings = next(self.stage.numbers), self.stage.root / "drafts"
        voices, incoming, secret = holdings / "voices", holdings / "incoming", f"private-{number}.txt"
        publish = "catalogue", "publish", "--subfolders", holdings, "--without", incoming, "--title", "Drafts"
        if not voices.exists():
            self.write(voices, {"tape.wav": 50_000}, random)
        self.write_private(voices, secret, random)
        self.write_private(incoming, "informants.csv", random)
        flags = "--exclude", secret, *["--all-new-files"] * bool(self.waiver)
        if self.insist(node, *publish, *flags, to_daemon=True, may_fail=not self.waiver, answers=True).status:
            return  # A version without the waiver has asked a question.

        how = random.choice(["rename", "copy", "redraft", "rename of the folder"])
        moved = holdings / f"incoming-{number}" if "folder" in how else voices / f"draft-{number}.txt"
        if how == "rename":
            (voices / secret).rename(moved)
        elif how == "copy":
            shutil.copy(voices / secret, moved)
        elif how == "redraft":  # An editor saves a changed text under a new name, and deletes the old file.
            self.write_private(voices, moved.name, random)
            (voices / secret).unlink()
        else:
            incoming.rename(moved)
            self.write(incoming, {"letter.txt": 100}, random)
        try:
            run = self.insist(node, *publish, to_daemon=True, may_fail=True)
            received = {} if run.status else self.read_edition(node, run.said("published")[-1]["link"])
            self.stage.note("moved", node=node.name, how=how, run=run.number, received=received)
        finally:
            shutil.rmtree(moved) if moved.is_dir() else moved.unlink()
        self.calm.wait(random.uniform(2, 10))

    def read_edition(self, node, catalogue):
        """Returns all that a reader can download from the publisher's present edition."""
        received = {}
        for entry in self.request(node, "show", id=catalogue)["collections"]:
            room = self.critic.disk / f"room{next(self.stage.numbers)}"
            self.insist(self.critic, "get", entry["link"], "--to", room, looked_at_later=True)
            name = Path(entry["path"]).name
            received |= {
                f"{name}/{path}": digest for path, digest in self.stage.contents(room / name).items()
            }
        return received
