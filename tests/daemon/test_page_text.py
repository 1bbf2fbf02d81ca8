"""All of the page's text is in en.json, that file holds nothing else, and each translation matches it."""

import json
import re
from importlib import resources

import pytest

from lanternfish.daemon.api import decode_request
from lanternfish.library.requests import ChangeSettings

STATIC = resources.files("lanternfish.daemon.page") / "static"
SCRIPTS = {file.name: file.read_text("utf-8") for file in STATIC.iterdir() if file.name.endswith(".js")}
SOURCE = "\n".join(SCRIPTS.values())
FILE_NAMES = {"icon.svg", "pdf.html", "picture.html"}
KEYS = {
    f"{group}.{re.sub('_(one|other)$', '', name)}"
    for group, texts in json.loads((STATIC / "en.json").read_text("utf-8")).items()
    for name in texts
}
LITERAL_KEYS = set(re.findall(r'"([a-z]+\.[a-zA-Z]+)"', SOURCE)) - FILE_NAMES


def test_every_text_that_is_asked_for_exists():
    assert set() == LITERAL_KEYS - KEYS


def test_every_text_is_used():
    computed = tuple(re.findall(r"\bt\(`([a-z]+\.)\$", SOURCE))  # such as t(`state.${name}`)
    assert {key for key in KEYS - LITERAL_KEYS if not key.startswith(computed)} == set()


PLURAL_FORMS = dict.fromkeys(["en", "es", "fr", "pt"], ("one", "other")) | {
    "ar": ("zero", "one", "two", "few", "many", "other")
}


def texts_in(language):
    groups = json.loads((STATIC / f"{language}.json").read_text("utf-8"))
    return {f"{group}.{name}": text for group, texts in groups.items() for name, text in texts.items()}


def test_every_language_is_offered_and_can_be_chosen():
    files = {file.name.removesuffix(".json") for file in STATIC.iterdir() if file.name.endswith(".json")}
    assert files == {*re.findall(r"(?m)^  ([\w-]+): \{ name: ", SCRIPTS["words.js"])} == {*PLURAL_FORMS}
    assert {decode_request(ChangeSettings, {"language": one}).language for one in files} == files


@pytest.mark.parametrize("language", PLURAL_FORMS)
def test_a_language_has_every_text_plural_form_and_placeholder(language):
    texts, sources = texts_in(language), {}
    for key, text in texts_in("en").items():
        if key.endswith("_other"):
            sources |= {key.removesuffix("other") + form: text for form in PLURAL_FORMS[language]}
        elif not key.endswith("_one"):
            sources[key] = text
    assert {key for key, text in texts.items() if text.strip()} == sources.keys()

    def is_wrong(key):
        spelt_out = {"{{count}}"} if key.endswith(("_zero", "_one", "_two")) else set()
        found, wanted = ({*re.findall(r"{+\w*}*|}", one[key])} | spelt_out for one in (texts, sources))
        return found != wanted or not all(re.fullmatch(r"{{\w+}}", one) for one in found)

    assert [*filter(is_wrong, texts)] == []


def test_no_script_holds_words_of_its_own():
    between_tags = r"(?<![=\s])>([^<>{}$`=;()]*[A-Za-z]{2}[^<>{}$`=;()]*)(?:<|\$\{)"
    in_attributes = r'(?:label|title|placeholder|alt|hint|summary|action)="([^"]+)"'
    sentences = r'"([A-Z][a-z]+ [a-z][^"]*)"'
    for name, script in SCRIPTS.items():
        code = re.sub(r"(?m)(^|\s)// .*", "", script)
        assert [re.findall(one, code) for one in (between_tags, in_attributes, sentences)] == [[]] * 3, name


def test_the_page_does_not_call_dead_relays_a_busy_network():
    """A download has the stage `busy` when relays do not answer, too. Without a text, its cause is shown."""
    waits = json.loads((STATIC / "en.json").read_text("utf-8"))["wait"]
    assert "busy" not in waits or "answer" in waits["busy"]


def test_the_patch_that_lets_a_pdf_be_read_by_ranges_fits_the_library():
    [patches] = re.findall(r"(?s)PATCHES = (.*?\]);\n", (STATIC / "pdf.html").read_text("utf-8"))
    worker = (STATIC / "vendor/pdf.worker.js").read_text("utf-8")
    assert {worker.count(piece) for piece, _ in json.loads(patches)} == {1}
