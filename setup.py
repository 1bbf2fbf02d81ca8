"""Adds the one C module where it is of use. Without it, runtime/udp.py does the same in Python."""

import os
import sys

from setuptools import Extension, setup

batches = Extension("lanternfish.runtime._batches", ["src/lanternfish/runtime/_batches.c"], optional=True)
# LANTERNFISH_PURE builds a wheel that installs on any system, which is not a measured gain. It is off because
# the C module saves processor time (journal/thin-flows.md). Turn it on to build a release, as `make dist`
# does.
setup(ext_modules=[batches] if sys.platform == "linux" and "LANTERNFISH_PURE" not in os.environ else [])
