PYTHON ?= python3
BIN := .venv/bin
JOBS ?= auto
FAST_TESTS := $(addprefix tests/,base records scenario constellation execution golden) \
	$(patsubst %,tests/protocol/test_%.py,admission guards ownership plan_parts stopping)
ETCD_TESTS := tests/runtime/test_etcd_*.py tests/cli/test_etcd_command.py tests/storage/test_commit_log.py

.PHONY: run test test-fast test-etcd lint lock

run: .venv/.runtime
	$(BIN)/orbital-rebalancer run --variant split_mesh --check

test: .venv/.development
	$(BIN)/pytest -n $(JOBS) --maxprocesses 18 -q

test-fast: .venv/.development
	$(BIN)/pytest -n $(JOBS) --maxprocesses 12 -q $(FAST_TESTS)

test-etcd: .venv/.development
	$(BIN)/pytest -n $(JOBS) --maxprocesses 12 -q $(ETCD_TESTS)

lint: .venv/.development
	$(BIN)/ruff format --check .
	$(BIN)/ruff check .
	$(BIN)/mypy
	$(BIN)/lint-imports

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
