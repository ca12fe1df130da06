# `make demo` and `make test` need only Go, Python and make; they install everything else into .venv/ and bin/.

PYTHON ?= python3
GOLANGCI_LINT_VERSION := v2.16.0

VENV := .venv
BINARY := bin/sparsemerge
TEST_BINARY := bin/test/sparsemerge
RACE_DIRECTORY := $(CURDIR)/bin/race
LINTER := bin/golangci-lint
# Each package's tests start several server processes, so one package runs per four cores.
TEST_PARALLELISM ?= $(shell echo $$(( ($$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) + 3) / 4 )))
# The packages whose code, apart from tests, imports sync or golang.org/x/sync.
CONCURRENT_PACKAGES = $(shell go list -f '{{.ImportPath}} {{join .Imports " "}}' ./internal/... | awk '/[ \/]sync/ { print $$1 }')
RACE_TEST = CGO_ENABLED=1 go test -race -short -count=1 -p $(TEST_PARALLELISM) -timeout 15m

# A static binary; the same setting lets the build, the linter and the tests share compiled packages.
export CGO_ENABLED := 0
export SPARSEMERGE_BINARY := $(CURDIR)/$(BINARY)
export SPARSEMERGE_TEST_BINARY := $(CURDIR)/$(TEST_BINARY)

# Without cached bytecode, every Python process of the demo and the tests compiles PyTorch again.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: build build-faults $(TEST_BINARY) setup demo test test-go test-race test-python test-lowest soak lint lint-go lint-python format clean

build:
	go build -o $(BINARY) ./cmd/sparsemerge

# Adds `bench --faults` and SPARSEMERGE_CLOCK_OFFSET. Never deploy this binary; `make build` replaces it.
build-faults:
	go build -tags faults -o $(BINARY) ./cmd/sparsemerge

$(TEST_BINARY):
	go build -tags faults -o $@ ./cmd/sparsemerge

setup: build $(VENV)/installed

demo: setup
	$(VENV)/bin/python -m sparsemerge.demo --output demo-output $(if $(DATA),--data "$(DATA)")

test: test-go test-python

# The timeout covers a whole package, and test/faults takes over 15 minutes on two cores.
test-go: $(TEST_BINARY)
	go test -count=1 -p $(TEST_PARALLELISM) -timeout 45m ./...

# The race detector needs a C compiler. The coordinator's tests reach its code only through the binary, so they get an
# instrumented one. Reports go to files, because a cluster tolerates the failure of a process.
test-race: export GORACE := log_path='$(RACE_DIRECTORY)/report' atexit_sleep_ms=0
test-race: $(TEST_BINARY)
	rm -f "$(RACE_DIRECTORY)"/report.*
	CGO_ENABLED=1 go build -race -tags faults -o "$(RACE_DIRECTORY)/sparsemerge" ./cmd/sparsemerge
	SPARSEMERGE_TEST_BINARY="$(RACE_DIRECTORY)/sparsemerge" $(RACE_TEST) ./internal/coordinator && \
		$(RACE_TEST) $(filter-out %/coordinator,$(CONCURRENT_PACKAGES)); \
		status=$$?; ! cat "$(RACE_DIRECTORY)"/report.* 2>/dev/null && exit $$status

test-python: setup
	$(VENV)/bin/pytest --numprocesses=$(TEST_PARALLELISM)

# The Python tests with the oldest release of each dependency that pyproject.toml admits. The slowest files are left out.
# Only this environment has pandas, which changes what pyarrow returns, so the readers are tested with and without it.
test-lowest: export UV_NATIVE_TLS := 1
test-lowest: setup
	$(VENV)/bin/uv venv --quiet --clear --python $(VENV)/bin/python bin/lowest
	$(VENV)/bin/uv pip install --quiet --python bin/lowest --resolution lowest-direct --editable ".[parquet,pseudonyms,quantization,s3]" "pandas>=2.2"
	$(VENV)/bin/uv pip install --quiet --python bin/lowest cryptography pytest pytest-xdist python-docx
	bin/lowest/bin/pytest --numprocesses=$(TEST_PARALLELISM) \
		$(addprefix --ignore=python/tests/test_,installation.py simulation.py sweep.py status_page.py)

# 20,000 rounds with agents, faults and shifts. The report's `usage` has the memory, disk and round times of each tenth.
soak: $(TEST_BINARY)
	$(TEST_BINARY) bench --rounds 20000 --members 9 --agents 3 --parameters 10000 --compression 20 --training-seconds 0.01 \
		--deadline-seconds 5 --aggregators 1 --shift-rounds 100 --faults --healthy-rounds 8000 --work-directory /dev/shm --json

lint: lint-go lint-python

lint-go: $(LINTER)
	$(LINTER) run ./...

lint-python: $(VENV)/installed
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy

format: $(LINTER) $(VENV)/installed
	$(LINTER) fmt ./...
	$(VENV)/bin/ruff format .

clean:
	rm -rf bin $(VENV) demo-output

$(VENV)/installed: pyproject.toml
	$(PYTHON) -m venv $(VENV)
	$(VENV)/bin/python -m pip install --quiet --disable-pip-version-check --no-compile --editable ".[dev]"
	touch $@

$(LINTER):
	GOBIN=$(CURDIR)/bin go install -ldflags="-s -w" github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
