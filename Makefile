PYTHON ?= python3
BIN := .venv/bin
JOBS ?= auto
# A test on real processes keeps several cores busy, and some detect failures by timeouts.
MAX_JOBS ?= 18
ETCD_TESTS := tests/etcd tests/cli/test_etcd_command.py tests/storage/test_commit_log.py

.PHONY: run test test-pure test-simulated test-processes test-etcd lint docs lock

run: .venv/.runtime
	$(BIN)/orbital-rebalancer run --variant split_mesh --check

test: .venv/.development
	$(BIN)/pytest -n $(JOBS) --maxprocesses $(MAX_JOBS) -q

test-pure test-simulated: test-%: .venv/.development
	$(BIN)/pytest -n $(JOBS) -q -m $*

test-fast: test-pure

test-processes: .venv/.development
	$(BIN)/pytest -n $(JOBS) --maxprocesses $(MAX_JOBS) -q -m processes

test-etcd: .venv/.development
	$(BIN)/pytest -n $(JOBS) --maxprocesses 12 -q $(ETCD_TESTS)

lint: .venv/.development
	$(BIN)/ruff format --check .
	$(BIN)/ruff check .
	$(BIN)/mypy
	$(BIN)/lint-imports

docs: .venv/.runtime
	$(BIN)/python docs/tools/generate_reference.py

lock: $(BIN)/uv
	$(BIN)/uv pip compile -q --python-version 3.11 --no-header --no-annotate pyproject.toml \
		-o requirements.lock
	$(BIN)/uv pip compile -q --python-version 3.11 --no-header --no-annotate pyproject.toml \
		--extra dev -c requirements.lock -o requirements-dev.lock

$(BIN)/uv:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install -q uv

.venv/.runtime: pyproject.toml requirements.lock | $(BIN)/uv
	$(BIN)/uv pip install -q --python $(BIN)/python --compile-bytecode -r requirements.lock -e .
	touch $@

# PyTorch is the reference for the gradient tests. pip, unlike uv, honours a locally configured
# CPU-only build.
.venv/.development: .venv/.runtime requirements-dev.lock
	$(BIN)/pip install -q torch==2.13.0
	$(BIN)/uv pip install -q --python $(BIN)/python --compile-bytecode -r requirements-dev.lock
	touch $@
