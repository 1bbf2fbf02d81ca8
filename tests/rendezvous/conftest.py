import pytest

from lanternfish.rendezvous.relay.descriptor_store import DescriptorStore


@pytest.fixture
def stores(monkeypatch):
    """The descriptor store of each relay that the test starts, by the relay's host."""
    found, init = {}, DescriptorStore.__init__

    def record(store, host, *args):
        init(store, host, *args)
        found[host] = store

    monkeypatch.setattr(DescriptorStore, "__init__", record)
    return found
