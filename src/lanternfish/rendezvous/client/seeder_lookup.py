"""A download's search for seeders: the collection's own, and failing those, its catalogue's."""

from collections.abc import Callable

from lanternfish.directory.client import DirectoryClient
from lanternfish.directory.versions import SUPPORTED_PROTOCOL_VERSIONS
from lanternfish.host import Host
from lanternfish.manifest import ShareUri
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.client.lookup import DescriptorLookup
from lanternfish.rendezvous.descriptors import SeederDescriptor

# A download that has no useful connection turns to its catalogue's seeders this long after the ring has
# answered. The wait is the longer one if the collection's own topic lists any seeders.
CATALOGUE_AFTER_NO_SEEDER_S = 1.0
CATALOGUE_AFTER_SILENT_SEEDERS_S = 4.0
CATALOGUE_REVIEW_INTERVAL_S = 0.25
CATALOGUE_RETRY_INTERVAL_S = 30.0  # The user may have subscribed to a catalogue meanwhile.

# Calls back with the topic of the seeders of a catalogue that lists a collection, if there is one.
CatalogueFinder = Callable[[ShareUri, Callable[[ShareUri | None, float], None]], None]


class SeederLookup(DescriptorLookup[SeederDescriptor]):
    """Looks up the seeders of a collection, skipping those that share no protocol version with this node."""

    limits_middles = True

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        directory_client: DirectoryClient,
        uri: ShareUri,
        now: float,
        on_descriptor: Callable[[SeederDescriptor, float], object],
    ) -> None:
        def report_if_compatible(descriptor: SeederDescriptor, now: float) -> None:
            if descriptor.protocols.overlaps(SUPPORTED_PROTOCOL_VERSIONS):
                on_descriptor(descriptor, now)
            else:
                self._incompatible = True

        self._incompatible = False
        self._wider: SeederLookup | None = None  # Finds the catalogue's seeders, while they are needed.
        super().__init__(
            host, circuits, directory_client, uri, now, SeederDescriptor.decode, report_if_compatible
        )

    def fall_back_on_catalogue(self, find_catalogue: CatalogueFinder) -> None:
        """Also reports the seeders of the collection's catalogue, for as long as its own are of no use.

        They are not asked sooner, because asking shows that this reader follows the catalogue.
        """
        self._host.spawn(self._fall_back(find_catalogue))

    async def _fall_back(self, find_catalogue: CatalogueFinder) -> None:
        def on_found(topic: ShareUri | None, now: float) -> None:
            if topic and self.wants_more_seeders and not (self._closed or self._wider):
                self._wider = SeederLookup(
                    self._host, self._circuits, self._directory_client, topic, now, self._on_descriptor
                )
                # Every download from the catalogue has this topic, and common middles would link them.
                self._wider.counts_as_download = self._wider.limits_middles = False

        content_at = ask_at = self._host.now
        while not self._closed:
            now = self._host.now
            patience = (
                CATALOGUE_AFTER_SILENT_SEEDERS_S if self._seen.has_signers else CATALOGUE_AFTER_NO_SEEDER_S
            )
            if not (self.answered and self.wants_more_seeders):
                content_at = ask_at = now
                self._close_wider(now)
            elif self._wider:
                self._wider.flood_alarm_raised = self.flood_alarm_raised
            elif now >= max(content_at + patience, ask_at):
                ask_at = now + CATALOGUE_RETRY_INTERVAL_S
                find_catalogue(self._uri, on_found)
            await self._host.sleep(CATALOGUE_REVIEW_INTERVAL_S)

    def forget_signer(self, key: bytes) -> None:
        super().forget_signer(key)
        if self._wider:
            self._wider.forget_signer(key)

    def close(self, now: float) -> None:
        super().close(now)
        self._close_wider(now)

    def _close_wider(self, now: float) -> None:
        if self._wider:
            self._wider.close(now)
        self._wider = None

    @property
    def wait_reason(self) -> str:
        if self._incompatible:
            return f"{super().wait_reason}, and some seeders run an incompatible version of Lanternfish"
        return super().wait_reason
