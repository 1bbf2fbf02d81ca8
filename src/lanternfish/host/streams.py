"""What a node and its driver share about streams: the TCP connections that carry cells where UDP cannot."""

from collections.abc import Callable
from typing import Any

from lanternfish.wire import Address

PROXY_VARIABLE = "LANTERNFISH_PROXY"
# The variables that name a proxy, and those that list exceptions to the system's. The first set counts.
PROXY_VARIABLES, NO_PROXY_VARIABLES = (PROXY_VARIABLE, "https_proxy", "HTTPS_PROXY"), ("no_proxy", "NO_PROXY")
MAX_PROXY_SETTINGS = 4
MIN_LAG_S = 1e-6  # A lag of zero stands for UDP.


class HostStreams:
    """A node's open streams. In the simulator, and wherever UDP works, there are none."""

    def __init__(self) -> None:
        # The `link.encrypted.streams.Stream` for each address. The driver sends its datagrams over it.
        self.open: dict[Address, Any] = {}
        # How long TCP held up the datagram that is being delivered. It is zero for UDP, and only then.
        self.lag_s = 0.0
        self.proxy_settings: list[dict[str, str]] = []  # In a daemon, commands' variables, the latest first.
        # A driver that can open streams sets these. The first takes the node's `TcpFallback`.
        self.start_dialler: Callable[[Any], object] | None = None
        self.count_arrivals: Callable[[], int] = lambda: 0

    def add_proxy_settings(self, variables: dict[str, str]) -> None:
        """Earlier commands' settings are kept too, since a download may depend on one of them."""
        others = [one for one in self.proxy_settings if one != variables]
        self.proxy_settings = [variables, *others][:MAX_PROXY_SETTINGS]
