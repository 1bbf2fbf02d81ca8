import pytest

from lanternfish.link.encrypted.incoming_links import MAX_INCOMING_LINKS
from lanternfish.link.scheduling.uplink import MAX_QUEUED_CELLS
from lanternfish.relay.admission import MAX_CIRCUITS_PER_RELAY
from lanternfish.rendezvous.relay.descriptor_store import MAX_STORED_DESCRIPTORS
from tests.promises import brimming


@pytest.mark.slow
def test_a_relay_with_every_table_full_fits_in_what_its_service_file_allows():
    most = brimming.measure(brimming.ROUND_TIME)
    limits = {
        "links": MAX_INCOMING_LINKS,
        "circuits": MAX_CIRCUITS_PER_RELAY,
        "announcements": MAX_STORED_DESCRIPTORS,
        "queued": MAX_QUEUED_CELLS,
    }
    assert all(most[table] > 0.9 * limit for table, limit in limits.items()), most
    assert most["peak_mib"] < 200
