# Python 3.13 and later are faster, so one of those is used if it is there and can make a venv.
PYTHON ?= $(shell for name in python3.13 python3.14 python3.15 python3; do \
	$$name -c 'import ensurepip' 2>/dev/null && break; done; echo $$name)
BIN := .venv/bin
# pytest's own count includes cores that this process may not use.
CORES := $(shell nproc)
# The slow tests in these folders run in the simulator, so a busy machine cannot fail them.
SIMULATED := $(addprefix tests/,api compute directory listing overload quota simulation)
QUICK := $(BIN)/pytest -n $(CORES) --maxprocesses 12 --dist worksteal
SLOW := $(BIN)/pytest -n $(CORES) --dist worksteal -m slow --durations 10

.PHONY: setup demo check test test-fleets test-slow test-slow-real test-slow-simulated test-waits lint

# Where Python may not write bytecode, each API worker would spend a second compiling as it starts.
setup: .venv/installed
	@$(BIN)/python -m compileall -q src

.venv/installed: requirements.txt pyproject.toml setup.py $(wildcard src/native/*)
	$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "Skerry needs Python 3.11 or later. Try: make PYTHON=python3.11")'
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --disable-pip-version-check -r requirements.txt
	$(BIN)/pip install --quiet --disable-pip-version-check --no-deps --editable .
	touch $@

demo: setup
	$(BIN)/skerry demo

# What to run before a merge. With PACKAGE=compute, it runs only the tests in tests/compute.
check: lint
	$(QUICK) -m "not slow" $(addprefix tests/,$(PACKAGE))

test: setup
	$(QUICK) -m "not slow and not fleets"

test-fleets: setup
	$(QUICK) -m fleets

test-slow: test-slow-real test-slow-simulated test-waits

# A lab under load needs more than a core, and one that lacks it rightly refuses calls and commands.
test-slow-real: setup
	$(SLOW) --maxprocesses $$(($(CORES) > 15 ? 10 : ($(CORES) + 1) / 2)) $(addprefix --ignore ,$(SIMULATED) tests/waits)

test-slow-simulated: setup
	$(SLOW) --maxprocesses 8 $(SIMULATED)

# Apart from the rest, as each trial forks, which takes long in a process that other tests have grown.
# They are dealt in turn, or one worker would get both of the long ones.
test-waits: setup
	$(SLOW) --maxprocesses 5 --dist load tests/waits

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
