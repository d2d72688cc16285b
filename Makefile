PYTHON ?= python3
BIN := .venv/bin
# pytest's own count includes cores that this process may not use.
CORES := $(shell nproc)

.PHONY: setup demo test test-slow lint

setup: .venv/installed

.venv/installed: requirements.txt pyproject.toml setup.py $(wildcard src/native/*)
	$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "Skerry needs Python 3.11 or later. Try: make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --disable-pip-version-check -r requirements.txt
	$(BIN)/pip install --quiet --disable-pip-version-check --no-deps --editable .
	touch $@

demo: setup
	$(BIN)/skerry demo

test: setup
	$(BIN)/pytest -n $(CORES) --maxprocesses 12 --dist worksteal -m "not slow"

test-slow: setup
	$(BIN)/pytest -n $(CORES) --maxprocesses 8 --dist worksteal -m slow

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
