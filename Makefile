# `make demo` and `make test` need only Go, Python and make; they install everything else into .venv/ and bin/.

PYTHON ?= python3
GOLANGCI_LINT_VERSION := v2.16.0

VENV := .venv
BINARY := bin/sparsemerge
LINTER := bin/golangci-lint
# Each package's tests start several server processes, so one package runs per four cores.
TEST_PARALLELISM ?= $(shell echo $$(( ($$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) + 3) / 4 )))

# A static binary; the same setting lets the build, the linter and the tests share compiled packages.
export CGO_ENABLED := 0
export SPARSEMERGE_BINARY := $(CURDIR)/$(BINARY)
export SPARSEMERGE_TEST_BINARY := $(CURDIR)/$(BINARY)

# Without cached bytecode, every Python process of the demo and the tests compiles PyTorch again.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: build setup demo test test-go test-python lint lint-go lint-python format clean

build:
	go build -o $(BINARY) ./cmd/sparsemerge

setup: build $(VENV)/installed

demo: setup
	$(VENV)/bin/python -m sparsemerge.demo --output demo-output $(if $(DATA),--data "$(DATA)")

test: test-go test-python

test-go: build
	go test -count=1 -p $(TEST_PARALLELISM) -timeout 15m ./...

test-python: setup
	$(VENV)/bin/pytest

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
