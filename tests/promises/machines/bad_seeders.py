"""The `lanternfish` command, with connections that misbehave as the simulator's hostile seeders do.

python -m tests.promises.machines.bad_seeders KIND share FOLDER
"""

import sys
from unittest.mock import patch

from lanternfish import cli
from lanternfish.swarm.upload import Seeding, seeding
from tests.promises.bugs import around
from tests.swarm.hostile_seeders import Hostile

# Two of these take turns to send the even and the odd chunks, so that neither is to blame for a wrong piece.
LIAR = {"flap_s": 3, "withheld_one_in": 2, "wrong": range(11, 170), "claimed_rtt": 60}
KINDS = {
    "slow": Hostile.having(gap_s=0.15),
    "slow and partial": Hostile.having(gap_s=0.15),
    "even liar": Hostile.having(**LIAR),
    "odd liar": Hostile.having(**LIAR, keys={"the even liar": 0}),
}


def drop_every_other_piece(begin, share, *arguments, **options):
    begin(share, *arguments, **options)
    if "partial" in kind:
        share.remove_held_pieces(int("01" * (share.manifest.piece_count // 2), 2))


if __name__ == "__main__":
    kind = sys.argv.pop(1)
    with (
        patch.object(seeding, "UploadConnection", KINDS[kind]),
        around(Seeding, "__init__", drop_every_other_piece),
    ):
        cli.main()
