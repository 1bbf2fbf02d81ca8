"""Rewords the daemon's advice for a tab, so that it names the page's own control and no command or flag.

Advice for which the page has no control, such as `lanternfish catalogue rekey`, is left as it is.
"""

import re
from typing import Any

_CHECK, _ACCEPT = "“Check and repair”", "“I made these changes”"
# These are applied in order, so a whole phrase comes before the flag that it contains.
_REWORDINGS = [
    (re.compile(advice), control)
    for advice, control in {
        "--monthly-limit raises it": "you can raise the limit in Settings",
        "with `lanternfish home show`.*home confirm`": "at the top of the page",
        "`lanternfish share .*` if your catalogue lists it": "choose “Update…”",
        "(?i:run) `lanternfish catalogue publish`": "Publish it",
        "Run `lanternfish catalogue mirror`": "Choose “Keep a mirror…”",
        "`lanternfish verify --every`": "“How often to check”",
        "run `lanternfish verify[^`]*`": f"choose {_CHECK}",
        "`lanternfish verify[^`]*`": _CHECK,
        "by verifying without --accept": "with “Restore the originals”",
        "verify without --accept": f"choose {_CHECK}",
        "(?<= )--accept": _ACCEPT,
        "`lanternfish list`": "“My collections”",
        r"(Start the daemon, run |run: )?`?lanternfish remove \w+`?": "choose “Remove…” on its page",
        r"`?lanternfish resume \w+`?": "“Resume”",
        "run (the same )?`lanternfish get`( for it| with its link)?": "choose “Download all”",
        "run: lanternfish get .* --update": "choose “Open the new edition”",
        "use --update again": "choose “Resume”",
        "(if it is an earlier edition, use|get it with) --update": "download it into another folder",
        "`lanternfish catalogue publish --subfolders`": "“Add all subfolders…”",
        "`lanternfish catalogue subscribe`": "“Open a link”",
        "without --update or --replace": "into another folder",
        ", as in --to .*": "",
        "get it with --seed": "turn on seeding in Settings, and download it again",
        "get it without --seed": "turn off seeding in Settings before you download it again",
        "use --cite-as": "choose “Describe”",
        "Give one with --title": "Fill in its title",
        r"repeat the command with --confirm [\w-]+": "review the files, and tick the box that confirms them",
        r"ask again at a terminal, with --confirm [\w-]+": "tick the box about it under “Update…”",
        "with every --exclude .* for none": "again, and leave out what is private",
        ", with --lift-exclusions": "",
        r"A script can name the files that it means, .*\. (?=To go ahead)": "",
        "To list the last edition's collections too, add --keep. ": "",
        " too, with --moved .*": " too.",
        "(add|say so with) --moved .*?\\.(?= Add an| To go ahead)": "say so under “Publish”.",
        "Add an --exclude or --without": "Choose “Leave out”",
        "add an --exclude|give it to --without": "choose “Leave out”",
        "(?<= )--exclude": "“Leave out” among its files",
        "(?<= )--skip-bad-names": "“Skip what cannot be shared”",
        "(?<= )--hidden": "“Include hidden and system files”",
    }.items()
]
# The fields of a reply that hold the daemon's own sentences, and those under which such fields occur.
_SENTENCES = {"error", "cause", "notice", "message", "warnings", "trouble"}
_PARENTS = {"result", "transfers", "collections", "waiting", "fixity"}


def for_the_page(reply: Any) -> Any:
    """Returns a sentence, or a reply to a tab, with its advice reworded."""
    match reply:
        case str() if "--" in reply or "lanternfish " in reply:
            for advice, control in _REWORDINGS:
                reply = advice.sub(control, reply)
        case list():
            return [for_the_page(one) for one in reply]
        case dict():
            return reply | {key: for_the_page(reply[key]) for key in reply.keys() & (_SENTENCES | _PARENTS)}
    return reply
