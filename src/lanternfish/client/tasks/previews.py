"""Makes the previews of a new edition. `seeds.py` serves them, and `mirrored_companions.py` mirrors them."""

import contextlib
from collections.abc import Mapping
from functools import partial

from lanternfish.archive.previews import PREVIEWS_FOLDER, PreviewCache, pictures_in
from lanternfish.client.events import HashingStarted
from lanternfish.client.task import Task
from lanternfish.store import SharedPath

# An edition waits for its previews for about this long at most. The next one makes more.
MAX_PREVIEWING_S = 600.0


async def make_previews(task: Task, collections: Mapping[str, SharedPath]) -> str | None:
    """Makes those that the home lacks, and deletes all others. Returns a remark if some are left to make."""
    host, home, last = task.host, task.client.library.home, task.client.choices.published_edition
    cache, job = PreviewCache(home.path), partial(host.await_blocking_job, "covers")
    pictures = {path: pictures_in(one.manifest) for path, one in collections.items()}
    if not (any(pictures.values()) or (last and any(one.previews for one in last.listings))):
        return None
    deadline, left, obstacle = host.now + MAX_PREVIEWING_S, 0, None
    for path in filter(pictures.get, pictures):
        if (lacking := await job(partial(cache.lacking, pictures[path]))) and not obstacle:
            task.emit_event(HashingStarted(f"Making previews of the pictures in {path}"))
        for file in lacking:
            try:
                if obstacle := obstacle or (host.now > deadline and "that would have held up this edition"):
                    left += 1
                    continue
                await job(partial(home.ensure_folder, PREVIEWS_FOLDER))
                await job(partial(cache.make, collections[path], file))
            except OSError as error:
                obstacle, left = f"the home's disk cannot take them ({error.strerror})", left + 1
    with contextlib.suppress(OSError):
        await job(partial(cache.keep_only, [file for files in pictures.values() for file in files]))
    return (
        f"Some pictures ({left:,}) have no preview yet, since {obstacle}. Publish again to make more."
        if left
        else None
    )
