# Every target installs what it needs into .venv. Override the interpreter with PYTHON=...
PYTHON ?= python3
BIN := .venv/bin
PRECOMPILE := $(BIN)/python -c 'from spectrum_watch.cluster.precompilation import *; precompile_kernels()'

.PHONY: demo test test-bounds lint kernel-signatures

demo: .venv/runtime.stamp
	$(BIN)/spectrum-watch demo $(ARGS)

# The kernels are compiled first, so that the test workers load them from Numba's cache.
test: .venv/dev.stamp
	$(PRECOMPILE)
	$(BIN)/pytest --numprocesses auto --dist loadfile $(ARGS)

# Numba's cache does not record whether bounds were checked, so these kernels have their own.
test-bounds: .venv/dev.stamp
	NUMBA_BOUNDSCHECK=1 NUMBA_CACHE_DIR=$(CURDIR)/.venv/bounds-checked-kernels \
	    $(BIN)/pytest --numprocesses auto --dist loadfile \
	    tests/recovery tests/location tests/receiver/test_kernels.py $(ARGS)

# Run this after a kernel is added or its arguments change. The first pass fills the cache.
kernel-signatures: .venv/dev.stamp
	$(PRECOMPILE)
	$(BIN)/python -c 'from spectrum_watch.cluster.kernel_signatures import *; generate_entries(); write_entries()'

lint: .venv/dev.stamp
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# The target is pip, which a failed `python -m venv` does not leave behind.
$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' 2>/dev/null || { \
	    echo "Spectrum Watch needs Python 3.11 or newer, but '$(PYTHON) -V' prints: $$($(PYTHON) -V 2>&1)"; \
	    echo "Name another interpreter, for example: make $(MAKECMDGOALS) PYTHON=python3.12"; \
	    exit 1; } >&2
	$(PYTHON) -m venv .venv

.venv/runtime.stamp: EXTRAS :=
.venv/dev.stamp: EXTRAS := [dev]
.venv/%.stamp: pyproject.toml | $(BIN)/pip
	@echo "Installing dependencies into .venv; this takes about a minute."
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.$(EXTRAS)'
	@touch $@
