# Needs only Python 3.11+ and make. Everything is installed into .venv, and nothing needs root.

PYTHON ?= python3
BIN := .venv/bin

# The tests start thousands of processes. With this set, each would compile the source anew.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: compiled demo playground test check budget other-tests long-test slow-test firefox-test tiers dist dist-test fuzz mutations coverage lint pins clean

## Download through a small network on this machine, and lose a relay on the way.
demo: .venv/installed
	@$(BIN)/python -m lab demo

## Leave such a network running until Ctrl-C, and open the invitation to a sample archive on it.
playground: .venv/installed
	@rm -rf runs/playground
	@$(BIN)/python -m lab playground runs/playground --browser

## Compiles the modules that have changed. Every other target does so first.
compiled: .venv/installed

## The quickest tests of every file. Each further process would spend more on collecting them than it saves.
test: .venv/installed-dev
	$(BIN)/pytest -q -n auto --maxprocesses 6 --dist worksteal -m "not slow and not long"

## What every change must pass before it is merged.
check: .venv/installed-dev
	$(MAKE) $(if $(findstring -j,$(MAKEFLAGS)),,-j3) --output-sync lint test budget

## Fails if three small simulated networks have become slower, or cost their relays more.
budget: .venv/installed-dev
	$(BIN)/python -m lab.budget

## All that `make test` leaves out, in one queue with a worker for each core. RECORD gets the durations and failures.
RECORD ?= runs/tests
QUEUE = $(BIN)/pytest -q -n auto --queue=$(RECORD) --durations 15
other-tests: .venv/installed-dev
	$(QUEUE) -m "long or slow"

## Only those that it leaves out for their processor time.
long-test: .venv/installed-dev
	$(QUEUE) -m "long and not slow"

## Only those that start real processes, or run for long.
slow-test: .venv/installed-dev
	$(QUEUE) -m slow

## Times the tests that are not slow, and chooses those of `make test` anew. Run it on a quiet machine.
tiers: .venv/installed-dev
	$(QUEUE) -m "not slow" --write-tiers

## The page's tests in Firefox. The pinned Playwright needs a newer Firefox than Debian has, so an older one comes here.
firefox-test: .venv/installed-dev
	test -d .venv/firefox || $(BIN)/pip install -q --disable-pip-version-check --target .venv/firefox playwright==1.62.0
	PAGE_BROWSER=firefox PYTHONPATH=.venv/firefox $(BIN)/pytest -q -n 4 tests/cli/test_tiffs.py tests/cli/test_pdfs.py \
		tests/cli/test_controls.py tests/cli/test_viewing.py tests/cli/test_publishing_page.py

## Builds the source archive, a wheel for every system, a compiled wheel for this one, the Windows installer and
## bundle, and their checksums. Needs NSIS, and MinGW to compile for Windows.
## NETWORK=FILE builds a network file into the installer and the bundle. WINDOWS_PYTHON=ZIP replaces the embeddable
## Python 3.11 that deploy/windows/python.txt names.
dist: .venv/installed-dev
	rm -rf dist build/lib.*
	LANTERNFISH_PURE=1 $(BIN)/python -m build --quiet
	$(BIN)/python -m build --quiet --wheel --no-isolation --outdir dist/compiled
	$(BIN)/python deploy/windows/bundle.py dist/*.whl \
		$(if $(NETWORK),--network '$(NETWORK)') $(if $(WINDOWS_PYTHON),--python '$(WINDOWS_PYTHON)')
	cd dist && sha256sum lanternfish* compiled/* | tee SHA256SUMS

## Installs each of those in a clean place, and downloads with it. Needs Wine, MinGW and Chromium: see .ci/run.
## setarch turns off address randomisation, which sometimes puts the heap where Wine must map a page.
dist-test: dist
	$(BIN)/mypy --platform win32 --cache-dir .mypy_cache/win32 -p lanternfish.system
	$(BIN)/mypy --platform darwin --cache-dir .mypy_cache/darwin -p lanternfish.system
	cd dist && sha256sum --check --quiet SHA256SUMS
	DIST=dist setarch -R $(BIN)/pytest -q -n auto --maxprocesses 4 --dist worksteal tests/installed --durations 6

## Fuzz every decoder and state machine for FUZZ_S seconds each. Atheris has wheels for few platforms, so it comes here.
FUZZ_S ?= 10
FUZZ_SEED ?= 1
fuzz: .venv/installed-dev
	$(BIN)/pip install -q --disable-pip-version-check atheris==3.0.0
	$(BIN)/python -m tests.fuzz --seconds $(FUZZ_S) --seed $(FUZZ_SEED)

## Put each bug of tests/mutations/mutations.toml into a copy of the source, and expect a test to fail.
mutations: .venv/installed-dev
	$(BIN)/python -m tests.mutations

## The coverage of `make test long-test` by package. The test that is left out would weigh the tracer's own memory.
COVERAGE_PROCESSES ?= auto
coverage: .venv/installed-dev
	$(BIN)/pip install -q --disable-pip-version-check pytest-cov==7.1.0
	LANTERNFISH_PURE=1 $(BIN)/pytest -q -n $(COVERAGE_PROCESSES) --maxprocesses 16 --dist worksteal -m "not slow" \
		-k "not test_stamps_that_are_never_echoed_weigh_little" \
		--cov=src/lanternfish --cov-branch --cov-report=json:build/coverage.json
	$(BIN)/python -m tests.branch_coverage build/coverage.json

lint: .venv/installed-dev
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy
	$(BIN)/lint-imports

## After a change to the dependencies in pyproject.toml. Needs uv.
pins:
	uv pip compile -q --no-header --no-annotate --python-version 3.11 pyproject.toml -o requirements.txt
	uv pip compile -q --no-header --no-annotate --python-version 3.11 pyproject.toml --extra dev \
		-c requirements.txt -o requirements-dev.txt

clean:
	rm -rf .venv build dist runs/playground src/*.egg-info src/lanternfish/*/*.so src/lanternfish/_compiled

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "Lanternfish needs Python 3.11 or later: try make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv

.venv/required: pyproject.toml requirements.txt | $(BIN)/pip
	LANTERNFISH_PURE=1 $(BIN)/pip install -q --disable-pip-version-check -r requirements.txt -e . \
		-c requirements-dev.txt cython setuptools
	@touch $@

# This builds in place, where there is a compiler. The stamp lists the .pxd files, so that a removal is noticed.
TYPES := $(sort $(shell find src lab -name '*.pxd'))
ifneq ($(TYPES),$(shell cat .venv/installed 2>/dev/null))
.PHONY: .venv/installed
endif
.venv/installed: .venv/required setup.py $(wildcard src/lanternfish/*/*.c) $(TYPES) $(TYPES:.pxd=.py)
	@echo "Compiling. The first time, this takes some minutes."
	LANTERNFISH_PURE= $(BIN)/python setup.py -q build_ext --inplace --build-lib build/in-place
	@echo $(TYPES) > $@

.venv/installed-dev: requirements-dev.txt .venv/required | .venv/installed
	$(BIN)/pip install -q --disable-pip-version-check -r requirements-dev.txt
	@touch $@
