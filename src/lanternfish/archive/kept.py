"""Follows the collections that a mirror's operator has named, through their editions and renamings."""

from collections.abc import Collection, Iterable, Mapping

from lanternfish.archive.catalogue import CatalogueEntry
from lanternfish.manifest import ShareUri
from lanternfish.manifest.names import composed

# A name that the operator gave, the id of a collection that has had it, and any name of that collection.
Alias = tuple[str, str, str]
MAX_ALIASES = 100_000  # Beyond this many, a collection's further names are not remembered.


class KeptCollections:
    """Knows which listed links and which earlier copies belong to the named collections. It does no I/O."""

    def __init__(self, names: Iterable[str]) -> None:
        self._names = {*map(composed, names)}
        self._entries: Mapping[ShareUri, CatalogueEntry] = {}
        self.aliases: frozenset[Alias] = frozenset()  # The mirror's folder stores them between runs.
        self.listed: dict[ShareUri, None] = {}
        self.unknown_names: list[str] = []  # Those by which the edition lists nothing.

    def follow(self, entries: Mapping[ShareUri, CatalogueEntry]) -> None:
        self._entries = entries if self._names else {}
        self.recall(())

    def recall(self, stored: Iterable[Alias]) -> None:
        aliases = {*self.aliases, *(one for one in stored if one[0] in self._names)}
        given: dict[str, set[str]] = {}
        for name, id, _ in aliases:
            given.setdefault(id, set()).add(name)
        self.listed, found = {}, set[str]()
        for uri, entry in self._entries.items():
            names = self._names & {composed(entry.name), composed(entry.lasting_name)}
            if names := names | given.get(entry.id or "", set()):
                self.listed[uri] = None
                found |= names
                if entry.id and len(aliases) < MAX_ALIASES:
                    aliases.update((name, entry.id, composed(entry.name)) for name in names)
        self.aliases, self.unknown_names = frozenset(aliases), sorted(self._names - found)

    def earlier_copies(self, copies: Mapping[ShareUri, str], whole: Collection[ShareUri]) -> set[ShareUri]:
        """Picks, by their names, the copies of named collections whose listed edition is not `whole`."""
        lacking = [self._entries[uri] for uri in self.listed if uri not in whole]
        replaced = {self._entries[uri].id for uri in self.listed if uri in whole}
        names = {name for _, id, name in self.aliases if id not in replaced}
        names.update(
            self.unknown_names, (composed(name) for one in lacking for name in (one.name, one.lasting_name))
        )
        return {uri for uri, name in copies.items() if composed(name) in names}
