"""Starts the `lanternfish` command. Its imports take long enough for somebody to press Ctrl-C."""

import gc
import sys


def main() -> None:
    # Imports create almost no garbage, so collecting would only slow start-up. The event loop turns the
    # collector on again.
    gc.disable()
    try:
        from lanternfish import cli

        cli.main()
    except KeyboardInterrupt:
        print("lanternfish: Interrupted.", file=sys.stderr)
        sys.exit(130)


if __name__ == "__main__":
    main()
