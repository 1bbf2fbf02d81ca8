"""Starts the `lanternfish` command. Its imports take long enough for somebody to press Ctrl-C."""

import sys


def main() -> None:
    try:
        from lanternfish import cli

        cli.main()
    except KeyboardInterrupt:
        print("lanternfish: Interrupted.", file=sys.stderr)
        sys.exit(130)


if __name__ == "__main__":
    main()
