"""Whatever the documents and comments point at must exist: links, files, tests and runnable modules.

The journal is history, so it may name code and tests that have gone. Only its links must still work.
"""

import re
from pathlib import Path

from lanternfish import __version__

ROOT = Path(__file__).parents[1]
FOLDERS = ("docs", "journal", "lab", "src", "tests", "yardstick")
DOCUMENTS = [*ROOT.glob("*.md"), *(path for name in FOLDERS for path in (ROOT / name).rglob("*.md"))]
MANUALS = [path for path in DOCUMENTS if not path.is_relative_to(ROOT / "journal")]
CODE = [path for name in FOLDERS if name != "yardstick" for path in (ROOT / name).rglob("*.py")]
PACKAGES = [path.name for path in (ROOT / "src/lanternfish").iterdir() if path.is_dir()]


def cited(pattern: str, paths: list[Path]) -> list[tuple[Path, str]]:
    found = [(path, name) for path in paths for name in re.findall(pattern, path.read_text())]
    assert found
    return found


def anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_relative_links_lead_somewhere():
    def leads_somewhere(document: Path, link: str) -> bool:
        name, _, anchor = link.partition("#")
        target = document.parent / name if name else document
        return target.exists() and (not anchor or anchor in anchors(target))

    assert [each for each in cited(r"\]\((?!\w+:)([^)\s]+)\)", DOCUMENTS) if not leads_somewhere(*each)] == []


def test_cited_files_exist():
    pattern = rf"(?<![\w/.-])(?:{'|'.join([*FOLDERS, *PACKAGES])})/[a-z\d_/-]+\.(?:py|md|json|png)\b"
    places = ROOT, ROOT / "src/lanternfish", ROOT / "tests"
    found = cited(pattern, MANUALS + CODE)
    assert [(path, name) for path, name in found if not any((at / name).exists() for at in places)] == []


def test_cited_tests_exist():
    known = {name for _, name in cited(r"def (test_\w+)", CODE)} | {path.stem for path in CODE}
    assert [(path, name) for path, name in cited(r"\btest_\w+", MANUALS) if name not in known] == []


def test_cited_modules_can_be_run():
    def runnable(name: str) -> bool:
        path = ROOT / ("src" if name.startswith("lanternfish") else "") / name.replace(".", "/")
        return path.with_suffix(".py").exists() or (path / "__main__.py").exists()

    found = cited(r"python3? -m ((?:lab|lanternfish|tests)(?:\.[a-z_]+)*)", MANUALS + CODE)
    assert [(path, name) for path, name in found if not runnable(name)] == []


def test_the_indexes_are_whole():
    for folder, kind in ("journal", "*.md"), ("lab/benchmarks", "*.py"), ("lab/experiments", "*.py"):
        index = (ROOT / folder / "README.md").read_text()
        names = [path.stem for path in (ROOT / folder).glob(kind) if path.stem not in ("README", "__init__")]
        assert [name for name in names if not re.search(rf"[`(]{name}[`.]", index)] == []


def test_the_changelog_and_the_readme_name_this_version():
    assert re.search(r"^## (\S+)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)[1] == __version__
    assert f"version {__version__}" in (ROOT / "README.md").read_text()


def test_a_guide_that_starts_a_user_service_keeps_it_running_after_logout():
    for path, _ in cited(r"systemctl --user enable", DOCUMENTS):
        assert "loginctl enable-linger" in path.read_text(), path


def test_the_guides_container_comes_back_after_a_clean_stop():
    guide = (Path(__file__).parents[1] / "docs/guides/volunteer.md").read_text()
    assert re.findall(r"--restart (\S+)", guide) == ["always"] and "podman-restart.service" in guide
