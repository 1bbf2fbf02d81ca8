"""Writes the Atom feed of what a catalogue has added.

It is made from the current edition alone, so nothing that has been withdrawn lingers in it.
"""

import re
import uuid
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime
from typing import Any
from xml.etree.ElementTree import Element, SubElement, tostring

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.manifest.citation import ListedCollection

MAX_FEED_ENTRIES = 200  # Older additions are left out.
MAX_SUMMARY_CHARACTERS = 1000

_NOT_IN_XML = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")


def write_feed(catalogue: Mapping[str, Any], collections: Iterable[Mapping[str, Any]]) -> bytes:
    """Takes the API's descriptions. The feed's links are relative to a gateway's front page."""
    link, signed = catalogue["link"], datetime.fromtimestamp(catalogue["edition"], UTC).isoformat()
    feed = Element("feed", xmlns="http://www.w3.org/2005/Atom")
    _describe(feed, link, catalogue["title"], link, signed)
    SubElement(feed, "link", rel="self", href=f"feed?link={link}")
    _add_text(SubElement(feed, "author"), "name", catalogue["publisher"] or catalogue["title"])
    for one in collections:
        cited = str(
            ListedCollection(CatalogueUri.parse(link).key, one["lasting_name"], one["collection_id"] or "")
        )
        # A collection that has gained files is a new entry, which is what makes a reader's program show it.
        name = f"{link} {one['collection_id'] or one['lasting_name']} {one['added']}"
        added = f"{one['added']}T00:00:00+00:00" if one["added"] else signed
        _describe(entry := SubElement(feed, "entry"), name, one["title"], cited, added)
        _add_text(entry, "summary", one["description"][:MAX_SUMMARY_CHARACTERS])
    return bytes(tostring(feed, "utf-8", xml_declaration=True))


def _describe(element: Element, name: str, title: str, link: str, updated: str) -> None:
    _add_text(element, "id", uuid.uuid5(uuid.NAMESPACE_URL, name).urn)
    _add_text(element, "title", title)
    _add_text(element, "updated", updated)
    SubElement(element, "link", href=f"./?link={link}")


def _add_text(parent: Element, tag: str, text: str) -> None:
    SubElement(parent, tag).text = _NOT_IN_XML.sub("", text)
