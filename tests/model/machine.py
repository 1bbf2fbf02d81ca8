"""Runs the model's scenes under Hypothesis."""

from hypothesis import HealthCheck, Phase, seed, settings
from hypothesis.stateful import run_state_machine_as_test

from tests.model.checking import Checking
from tests.model.competing import Competing
from tests.model.confirming import Confirming
from tests.model.curating import Curating
from tests.model.describing import Describing
from tests.model.mirroring import Mirroring
from tests.model.nesting import Nesting
from tests.model.reading import Reading
from tests.model.restoring import Restoring
from tests.model.returning import Returning
from tests.model.sampling import Sampling
from tests.model.sharing import Sharing
from tests.model.visiting import Visiting
from tests.model.withdrawing import Withdrawing

STEPS_IN_A_RUN = 50


class Everything(Sharing, Reading, Mirroring):
    """One daemon that does it all. Each scene alone reaches its own rare states sooner."""


SCENES = {
    scene.__name__.lower(): scene
    for scene in (
        Sharing,
        Reading,
        Mirroring,
        Everything,
        Nesting,
        Curating,
        Describing,
        Competing,
        Confirming,
        Restoring,
        Sampling,
        Checking,
        Visiting,
        Withdrawing,
        Returning,
    )
}


def play(scene: str, *steps) -> None:
    """Runs the given `unittest.mock.call`s of a scene's rules, and checks the invariants after each."""
    run = SCENES[scene]()
    try:
        for name, arguments, keywords in steps:
            getattr(run, name)(*arguments, **keywords)
            run.after_every_step()
    finally:
        run.teardown()


def explore(scene: type, runs: int, number: int, *, shrink: bool = False) -> None:
    """Raises at the first violation, with the steps that led to it. `number` is the seed."""
    chosen = settings(
        max_examples=runs,
        stateful_step_count=STEPS_IN_A_RUN,
        phases=[Phase.generate, Phase.shrink] if shrink else [Phase.generate],
        suppress_health_check=list(HealthCheck),
        report_multiple_bugs=False,
        deadline=None,
        database=None,
    )
    run_state_machine_as_test(seed(number)(lambda: scene()), settings=chosen)
