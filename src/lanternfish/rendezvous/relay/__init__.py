"""The relay's side of rendezvous: the descriptor store, the introduction point and the rendezvous point."""

from lanternfish.directory.periods import PRODUCTION_TIMINGS
from lanternfish.host import Host
from lanternfish.onion import LastHopService
from lanternfish.rendezvous.messages import ServiceRequest, handler_as_service
from lanternfish.rendezvous.relay.descriptor_store import DescriptorStore
from lanternfish.rendezvous.relay.introduction_point import IntroductionPoint
from lanternfish.rendezvous.relay.rendezvous_point import RendezvousPoint


def create_last_hop_services(
    host: Host, store: DescriptorStore | None = None, now: float = 0.0
) -> dict[int, LastHopService]:
    """Creates the services that a relay offers as a circuit's last hop, keyed by request type."""
    store = store or DescriptorStore(host, PRODUCTION_TIMINGS.demand, now)
    introductions, rendezvous = IntroductionPoint(host), RendezvousPoint(host)
    return {
        ServiceRequest.ANNOUNCE: handler_as_service(host, store.handle_announcement),
        ServiceRequest.LOOK_UP: handler_as_service(host, store.handle_lookup),
        ServiceRequest.TALLY: handler_as_service(host, store.handle_tally_request),
        ServiceRequest.LISTEN: handler_as_service(host, introductions.register_intro_circuit),
        ServiceRequest.INTRODUCE: handler_as_service(host, introductions.forward_introduction),
        ServiceRequest.WAIT: handler_as_service(host, rendezvous.register_downloader),
        ServiceRequest.JOIN: handler_as_service(host, rendezvous.join_seeder_circuit),
    }
