"""Serves a relay's or a directory's metrics to Prometheus, on the loopback interface only.

The metrics are totals for the whole relay or network. The only labels are sides, releases, and fixed names
for the causes of refusals, drops and pauses, so nothing identifies a user, a neighbour or a circuit.
"""

import contextlib
import socket
import threading
from collections.abc import Callable, Iterator
from typing import Any
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server

from prometheus_client import CollectorRegistry, ProcessCollector, make_wsgi_app
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from lanternfish.runtime.errors import Refused, describe_os_error

SCRAPE_TIMEOUT_S = 5

# For each metric: the path of its value in the relay's status, and its help text.
PROMETHEUS_GAUGES = {
    "circuits": ("circuits", "Circuits that pass through or end here."),
    "draining": ("draining", "1 while the relay is shutting down, or is paused until its quota renews."),
    "listed": ("registration.listed", "1 if the newest signed relay list includes this relay."),
    "list_age_seconds": ("list.age_s", "The age of the newest signed relay list."),
    "links": ("links.links", "Links to neighbours."),
    "queued_cells": ("links.queued_cells", "Cells waiting for the uplink."),
    "uplink_bytes_per_second": ("links.uplink_rate", "The rate to which the relay limits its uplink."),
    "uplink_utilisation_ratio": (
        "links.uplink_utilisation",
        "The fraction of the uplink's rate that is in use.",
    ),
    "share_bytes_per_second": ("share", "The rate that one more bulk circuit would get."),
    "load_ratio": ("load", "The fraction of time for which the relay's event loop is busy."),
    "longest_pause_seconds": (
        "pauses.longest_s",
        "The longest pause of the relay's event loop in the last day.",
    ),
    "month_used_bytes": ("month.used_bytes", "Bytes sent and received in this calendar month."),
    "month_limit_bytes": ("month.limit_bytes", "The monthly quota."),
}
# Only a directory has these. A list is given as its length.
NETWORK_GAUGES = {
    "network_stable_relays": ("census.stable_relays", "Listed relays that can be entry relays."),
    "network_outbound_only_relays": ("census.outbound_only_relays", "Listed relays that accept no links."),
    "list_age_seconds": ("age_s", "The age of the newest signed relay list."),
    "directory_periods_without_list": ("periods_without_list", "Periods in a row that made no list."),
    "directory_up_to_date": ("up_to_date", "1 if this directory has the newest list, and may vote."),
    "directory_in_office": ("in_office", "1 if this directory is one of those that sign the list."),
    "directory_vouched_relays": ("vouched_for", "Relays that this directory has admitted."),
    "directory_candidate_relays": ("candidates", "Relays that have applied, and are being tested."),
    "directory_bans_to_consider": ("bans_to_consider", "Other directories' bans that this one lacks."),
    "network_silent_directories": ("silent_directories", "Directories that have not been heard lately."),
    "network_cheating_directories": ("caught_cheating", "Directories that signed two things for a period."),
}
# These also have the name of their label.
LABELLED_GAUGES = {
    "network_relays": ("census.relays_by_side", "Listed relays.", "side"),
    "network_capacity_bytes_per_second": ("census.capacity_by_side", "The relays' rated capacity.", "side"),
    "network_relays_by_release": ("census.relays_by_release", "Listed relays, by their release.", "release"),
}
PROMETHEUS_COUNTERS = {
    "sent_bytes": ("links.sent_bytes", "Bytes sent, with headers."),
    "carried_bytes": ("carried_bytes", "Bytes carried on circuits, without the relay's own upkeep."),
    "received_datagrams": ("datagrams.received", "Datagrams received, junk included."),
    "circuits_admitted": ("circuits_admitted", "Circuits accepted."),
    "paused_seconds": ("pauses.total_s", "Time spent in pauses of 10 ms or more."),
}
COUNTERS_BY_REASON = {
    "circuits_refused": ("circuits_refused", "Requests for circuits that were answered with 'busy'."),
    "drops": ("drops", "Cells and datagrams dropped."),
    "pauses": ("pauses.by_cause", "Pauses of the relay's event loop that lasted 10 ms or more."),
}


class _Server(WSGIServer):
    """Serves one connection at a time, so that other users of this machine cannot overload the relay."""

    def handle_error(self, *_: object) -> None:
        pass


class _Handler(WSGIRequestHandler):
    def handle(self) -> None:
        """Handles one scrape under a single overall timeout, so that a slow client cannot block the port."""
        deadline = threading.Timer(SCRAPE_TIMEOUT_S, self._hang_up)
        deadline.daemon = True
        deadline.start()
        try:
            super().handle()
        finally:
            deadline.cancel()

    def _hang_up(self) -> None:
        with contextlib.suppress(OSError):
            self.connection.shutdown(socket.SHUT_RDWR)

    def log_message(self, format: str, *args: object) -> None:
        pass


class PrometheusExporter(Collector):
    """Runs the HTTP server that exports a relay's status as Prometheus metrics."""

    def __init__(self, port: int, status: Callable[[], dict[str, Any]]) -> None:
        """`status` is called once for each scrape, on the server's thread and not on the event loop."""
        self._status = status
        registry = CollectorRegistry()
        registry.register(self)
        ProcessCollector(registry=registry)
        try:
            self._server = make_server("127.0.0.1", port, make_wsgi_app(registry), _Server, _Handler)
        except OSError as error:
            raise Refused(
                f"Cannot serve metrics on port {port}: {describe_os_error(error)}. Choose another port."
            ) from None
        threading.Thread(target=self._serve, daemon=True).start()

    def collect(self) -> Iterator[Metric]:
        status = self._status()
        for family, table in (
            (GaugeMetricFamily, PROMETHEUS_GAUGES),
            (GaugeMetricFamily, NETWORK_GAUGES),
            (CounterMetricFamily, PROMETHEUS_COUNTERS),
        ):
            for name, (place, meaning) in table.items():
                if (value := _find(status, place)) is not None:
                    yield family(
                        f"lanternfish_{name}", meaning, len(value) if isinstance(value, list) else value
                    )
        for name, (place, meaning) in COUNTERS_BY_REASON.items():
            counter = CounterMetricFamily(f"lanternfish_{name}", meaning, labels=["reason"])
            for reason, count in sorted((_find(status, place) or {}).items()):
                counter.add_metric([reason], count)
            yield counter
        for name, (place, meaning, label) in LABELLED_GAUGES.items():
            if values := _find(status, place):
                gauge = GaugeMetricFamily(f"lanternfish_{name}", meaning, labels=[label])
                for key, value in sorted(values.items()):
                    gauge.add_metric([key], value)
                yield gauge

    def close(self) -> None:
        """Stops the metrics server.

        This does not wait for the server, because a scrape may be blocked on an event loop that has already
        ended.
        """
        threading.Thread(target=self._server.shutdown, daemon=True).start()

    def _serve(self) -> None:
        with self._server:
            self._server.serve_forever()


def _find(status: dict[str, Any], place: str) -> Any:
    section, _, name = place.rpartition(".")
    return (status.get(section) or {} if section else status).get(name)
