name: tests

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  test:
    strategy:
      fail-fast: false
      matrix:
        os: [ubuntu-latest, macos-latest, windows-latest]
    runs-on: ${{ matrix.os }}
    timeout-minutes: 60
    env:
      PYTHONUTF8: "1"
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-python@v5
        with:
          python-version: "3.11"
      - run: python -m pip install -r requirements-dev.txt -e .
      - name: Disks, sockets, the home, and a download with a kill and a resume
        run: >
          python -m pytest -q -n auto -m "not slow or everywhere"
          tests/system tests/store tests/manifest tests/runtime/test_home.py tests/runtime/test_driver.py
      - name: The protocol
        run: >
          python -m pytest -q -n auto -m "not slow"
          tests/wire tests/crypto tests/link tests/onion tests/transport tests/swarm

  everything:
    runs-on: ubuntu-latest
    timeout-minutes: 360
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-python@v5
        with:
          python-version: "3.11"
      - run: .ci/run
      - uses: actions/upload-artifact@v4
        if: always()
        with:
          name: record
          path: runs/ci
      - uses: actions/upload-artifact@v4
        with:
          name: dist
          path: dist
