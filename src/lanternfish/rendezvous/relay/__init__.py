"""The relay's side of rendezvous: the descriptor store, the introduction point and the rendezvous point."""

from lanternfish.directory.periods import REAL
from lanternfish.host import Host
from lanternfish.onion import Service
from lanternfish.rendezvous.messages import ServiceRequest, service
from lanternfish.rendezvous.relay.descriptor_store import DescriptorStore
from lanternfish.rendezvous.relay.introduction_point import IntroductionPoint
from lanternfish.rendezvous.relay.rendezvous_point import RendezvousPoint


def services(host: Host, demand_period: float = REAL.demand) -> dict[int, Service]:
    """Creates the services that a relay offers as a circuit's last hop, keyed by request type."""
    store = DescriptorStore(host, demand_period)
    introductions, rendezvous = IntroductionPoint(host), RendezvousPoint(host)
    return {
        ServiceRequest.ANNOUNCE: service(host, store.handle_announcement),
        ServiceRequest.LOOK_UP: service(host, store.handle_lookup),
        ServiceRequest.TALLY: service(host, store.handle_tally_request),
        ServiceRequest.LISTEN: service(host, introductions.register_intro_circuit),
        ServiceRequest.INTRODUCE: service(host, introductions.forward_introduction),
        ServiceRequest.WAIT: service(host, rendezvous.register_downloader),
        ServiceRequest.JOIN: service(host, rendezvous.join_seeder_circuit),
    }
