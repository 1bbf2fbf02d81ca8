"""The promises that the everyday storm's record must bear out. Each trial is one that could have failed."""

from tests.promises.record import Record, Trials, verified_bytes_survive, visible_files_are_right


def _claims(record: Record, word: str) -> Trials:
    for line in record.find("claimed"):
        if line["word"] == word:
            yield line["node"], not line["unsound"], f"{word}, but not {line['unsound']} ({line['after']})"


def saved_means_right(record: Record) -> Trials:
    return _claims(record, "saved")


def mirrored_means_right(record: Record) -> Trials:
    return _claims(record, "mirrored")


def repaired_means_right(record: Record) -> Trials:
    return _claims(record, "repaired")


def bagged_means_right(record: Record) -> Trials:
    return _claims(record, "bagged")


def damage_is_never_called_intact(record: Record) -> Trials:
    for line in record.find("verdict"):
        if line["unsound"]:
            yield line["node"], line["status"] != 0, f"passed {line['unsound']} after {line['after']}"


def sound_copies_pass(record: Record) -> Trials:
    """Or refusing everything would satisfy the checks above."""
    for line in record.find("verdict"):
        if not line["unsound"]:
            yield line["node"], line["status"] == 0, f"failed after {line['after']}"


def streamed_bytes_are_right(record: Record) -> Trials:
    for line in record.find("streamed"):
        if line["received"]:
            yield line["node"], line["right"], f"wrong bytes among {line['received']} from {line['start']}"


def edits_are_never_lost(record: Record) -> Trials:
    for line in record.find("sought"):
        yield line["node"], bool(line["found"]), f"no file holds {line['edit']}"


def bare_mount_points_stay_empty(record: Record) -> Trials:
    for line in record.find("mount_point"):
        yield line["node"], not line["holds"], f"wrote {line['holds']} where its disk had been"


def confirmed_requests_survive(record: Record) -> Trials:
    for line in record.find("recalled"):
        yield line["node"], line["known"], f"forgot a download at {line['t']:.1f} s"


def links_follow_the_bytes(record: Record) -> Trials:
    """Of any two sharings of one name, the links are the same if and only if the contents are."""
    lines = record.find("linked")
    for n, line in enumerate(lines):
        for other in lines[:n]:
            if line["name"] == other["name"]:
                held = (line["link"] == other["link"]) == (line["digest"] == other["digest"])
                yield line["node"], held, f"the link of {line['name']} does not follow its bytes"


def editions_never_go_back(record: Record) -> Trials:
    newest: dict[str, int] = {}
    for line in record.find("edition"):
        node, edition = line["node"], line["edition"]
        if line["older_on_offer"] or edition < newest.get(node, 0):
            yield node, edition >= newest[node], f"went back to the edition of {edition}"
        newest[node] = max(edition, newest.get(node, 0))


def work_gets_done(record: Record) -> Trials:
    for line in record.find("awaited"):
        yield line["node"], line["came"], f"never: {line['what']}; last said {line['said']}"


def nothing_crashes(record: Record) -> Trials:
    for line in record.find("ended"):
        held = not line["early"] and "Traceback (most recent" not in line["log"]
        yield line["node"], held, f"`{line['argv'][0]}` ended with {line['status']}: {line['log'][-300:]}"


CHECKS = (
    visible_files_are_right,
    saved_means_right,
    mirrored_means_right,
    repaired_means_right,
    bagged_means_right,
    damage_is_never_called_intact,
    sound_copies_pass,
    streamed_bytes_are_right,
    verified_bytes_survive,
    edits_are_never_lost,
    bare_mount_points_stay_empty,
    confirmed_requests_survive,
    links_follow_the_bytes,
    editions_never_go_back,
    work_gets_done,
    nothing_crashes,
)
