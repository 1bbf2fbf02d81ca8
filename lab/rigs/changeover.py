"""A simulated network with the real periods, whose next list can be made to differ from the last."""

from lab import Weather
from lab.simulator import Machine
from lab.world import World
from lanternfish.directory import RelayList
from lanternfish.directory.client import DirectoryClient

LONGEST_WAIT_FOR_LIST_S = 1500


class RealWorld(World):
    """A world without `--testing`. Its first list is signed, and known to all its relays, when it is made."""

    def __init__(self, seed: int, relays: int, weather: Weather = Weather(rtt=0.1)) -> None:  # noqa: B008
        super().__init__(seed, weather, relays=0, testing=False)
        self.add_relays(relays)
        self.wait_for_list()
        self.settle()

    @property
    def signed(self) -> RelayList | None:
        return self.authorities[0].node.authority.directory_client.current

    def add_relays(self, count: int) -> list[Machine]:
        return [self.relay() for _ in range(count)]

    def is_list_true(self) -> bool:
        listed = {relay.address for relay in self.signed.relays} if self.signed else None
        return listed == {relay.address for relay in self.relays if relay.running}

    def wait_for_list(self) -> None:
        """Runs to the moment at which a list of exactly the running relays is signed."""
        self.sim.run_until(self.is_list_true, LONGEST_WAIT_FOR_LIST_S, step=0.25)

    def run_until_before_list(self, seconds: float) -> None:
        """Runs until the next list, which is signed a minute into its period, is only `seconds` away."""
        self.sim.run((60 - seconds - self.authorities[0].host.unix_time(self.sim.now)) % 600)


def withhold_lists(client: DirectoryClient) -> None:
    """Keeps a node on the list that it has, as guards that all withhold the next would."""
    client.receive_document = lambda document, now: None


def release_lists(client: DirectoryClient) -> None:
    vars(client).pop("receive_document", None)
