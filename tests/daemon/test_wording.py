"""A tab is advised to use the page's own controls, and no command or flag that does the same."""

import ast
import re
from pathlib import Path

import lanternfish
from lanternfish.daemon.page.wording import for_the_page

PACKAGE = Path(lanternfish.__file__).parent
HAS_A_CONTROL = re.compile(
    r" --(monthly-limit|accept|exclude|without|skip-bad-names|hidden|title|update|subfolders)\b"
    r"|[` ]lanternfish (list|remove|resume|verify|share|home confirm)\b"
)


def messages(node):
    """Yields the strings in a syntax tree, except for docstrings, with X for each value."""
    match node:
        case ast.JoinedStr(parts):
            yield "".join(part.value if isinstance(part, ast.Constant) else "X" for part in parts)
        case ast.Constant(str(text)):
            yield text
        case ast.Expr(ast.Constant()):
            pass
        case _:
            for child in ast.iter_child_nodes(node):
                yield from messages(child)


def test_no_message_of_the_client_reaches_a_tab_with_a_flag_that_has_a_control():
    sources = [path for part in ("client", "library", "store") for path in (PACKAGE / part).rglob("*.py")]
    trees = (ast.parse(path.read_bytes()) for path in [*sources, PACKAGE / "runtime/traffic_meter.py"])
    advice = [text for tree in trees for text in messages(tree) if HAS_A_CONTROL.search(text)]
    assert len(advice) > 20
    assert [*filter(HAS_A_CONTROL.search, for_the_page(advice))] == []


def test_every_control_that_is_advised_exists():
    texts = (PACKAGE / "daemon/page/static/en.json").read_text("utf-8")
    controls = re.findall("“(.*?)”", (PACKAGE / "daemon/page/wording.py").read_text("utf-8"))
    assert controls and [one for one in controls if f'": "{one}' not in texts] == []


def test_only_the_daemons_own_sentences_are_reworded():
    name = "see --hidden"
    reply = for_the_page({"result": {"transfers": [{"name": name, "waiting": {"cause": name}}]}})
    assert reply["result"]["transfers"] == [
        {"name": name, "waiting": {"cause": "see “Include hidden and system files”"}}
    ]
