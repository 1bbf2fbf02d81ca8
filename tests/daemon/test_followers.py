from types import SimpleNamespace

from lanternfish.client.events import Saved, Sharing
from lanternfish.daemon.followers import Followers


def test_a_stream_ends_with_the_outcome_though_a_seeding_has_spoken_since():
    task = SimpleNamespace(id="a", outcome=Saved, settled=True, error=None)
    client = SimpleNamespace(
        listeners=[],
        host=SimpleNamespace(events=[]),
        task=lambda id: task,
        recap=lambda task, now: [Saved("link", "/path"), Sharing("name", "link")],
    )
    driver = SimpleNamespace(call=lambda work: work(0), post=lambda work: work(0))
    session = SimpleNamespace(client=client, driver=driver)
    library = SimpleNamespace(session=session, watchers=[], tell=driver.call)
    lines = Followers(library).stream(lambda now: task)
    assert [line.get("event") for line in lines] == ["sharing", "saved", None]
