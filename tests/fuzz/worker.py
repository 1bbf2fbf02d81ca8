"""One target under atheris, in its own process: `python -m tests.fuzz.worker TARGET LIBFUZZER-OPTIONS`."""

import resource
import sys

import atheris

MAX_ADDRESS_SPACE = 2 << 30  # so that one huge allocation fails at once, and is reported

with atheris.instrument_imports(include=["lanternfish"]):
    from tests.fuzz.script import Script
    from tests.fuzz.targets import TARGETS

if __name__ == "__main__":
    target = TARGETS[sys.argv.pop(1)]
    resource.setrlimit(resource.RLIMIT_AS, (MAX_ADDRESS_SPACE, MAX_ADDRESS_SPACE))
    atheris.Setup(sys.argv, lambda data: target(Script(data)))
    atheris.Fuzz()
