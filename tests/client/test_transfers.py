from random import Random
from types import SimpleNamespace

from lanternfish.client.transfers import ResumeData, Share
from lanternfish.host import Host


def test_an_error_that_nobody_foresaw_fails_only_its_transfer():
    host = Host(Random(0), 0, {})
    share = Share(SimpleNamespace(user=SimpleNamespace(host=host), storage=None), ResumeData("share", "/a"))
    share.start(0)
    [job] = host.jobs
    job.failed(AttributeError("no such thing"), 1)
    assert not share.running
    assert "AttributeError: no such thing" in share.error
