# The stages of `make test`, `make check` and `make lint`, for run-stages. Each recipe is one Bash script.
SHELL := .ci/run-stage
.SHELLFLAGS = $@
.ONESHELL:

# How many tests of each stage run at once. A browser worker has a cluster and a Chromium of its own.
REAL_TIME_JOBS ?= $$((CORE_COUNT < 16 ? CORE_COUNT : CORE_COUNT / 2))
BROWSER_JOBS ?= auto
CASE_JOBS ?= $$((CORE_COUNT < 16 ? CORE_COUNT : CORE_COUNT * 3 / 4))

# Each build selects the whole workspace, so that all share one set of features and artifacts.
CARGO_TEST := cargo test --locked --workspace
NEXTEST := cargo nextest run --locked --workspace --cargo-quiet
PYTHON := .venv/bin/python
# For work that depends on no clock. It gets only the CPU time that the other stages leave.
IDLE := chrt --idle 0
VIRTUAL_TIME_TESTS := package(/^quayvox-(audio|control|harness|headset|protocol|relay|roster|routing|simulator)$$/)
# It runs alone, because its echo path is a thread, whose delay changes on busy CPUs.
ECHO_TEST := test(=echo::the_far_end_gets_40_db_less_of_its_own_speech_back)

export PATH := $(CURDIR)/target/tools/bin:$(PATH)
export QUAYVOX_VOICE_MODULE := $(CURDIR)/target/wasm/module

SET_UP_STAGES := python-tools console-tools nextest voice-module libraries test-build
LINT_STAGES := rust-lint script-lint console-lint
TEST_STAGES := virtual-time-tests doc-tests real-time-tests browser-tests process-cases
.PHONY: test check lint echo-test quick-tests $(SET_UP_STAGES) $(LINT_STAGES) $(TEST_STAGES)

test: lint $(TEST_STAGES) echo-test
check: lint quick-tests
lint: $(LINT_STAGES)

python-tools:
	make .venv/test.installed

console-tools:
	make crates/console/node_modules

nextest:
	cargo nextest show-config version || cargo install --locked --root target/tools cargo-nextest@0.9.143

voice-module:
	tools/build-wasm.sh

# These tests need most libraries, but not the voice module, so they build beside it.
libraries:
	$(CARGO_TEST) --quiet --no-run --test engine --test parsers

test-build: voice-module libraries
	$(CARGO_TEST) --quiet --no-run

# Clippy has its own target directory, because Cargo locks one for a whole build.
rust-lint:
	cargo fmt --all --check
	rustfmt --edition 2024 --check fuzz/fuzz_targets/*.rs
	unset QUAYVOX_VOICE_MODULE
	$(IDLE) cargo clippy --quiet --locked --workspace --all-targets --target-dir target/clippy -- --deny warnings

script-lint: python-tools
	$(PYTHON) -m ruff format --check
	$(PYTHON) -m ruff check
	$(PYTHON) -m mypy
	$(PYTHON) -m doctest tools/check_*.py tools/licences.py tools/limit_targets.py
	$(PYTHON) tools/check_docs.py
	$(PYTHON) tools/check_known_issues.py
	$(PYTHON) tools/licences.py
	$(PYTHON) tools/seed_bugs.py --check
	shellcheck .ci/run* tools/*.sh packaging/*.sh packaging/debian/p*

console-lint: console-tools
	npm --prefix crates/console run --silent lint

quick-tests: test-build nextest
	$(NEXTEST) --filterset 'not group(slow)'

virtual-time-tests: test-build nextest
	$(IDLE) $(NEXTEST) --filterset '$(VIRTUAL_TIME_TESTS)'

doc-tests: test-build
	$(IDLE) $(CARGO_TEST) --quiet --doc

real-time-tests: test-build nextest
	$(NEXTEST) --test-threads $(REAL_TIME_JOBS) --filterset 'not ($(VIRTUAL_TIME_TESTS) or $(ECHO_TEST))'

browser-tests: test-build python-tools console-tools
	$(PYTHON) -m pytest --quiet --numprocesses $(BROWSER_JOBS) crates/console/tests

process-cases: test-build python-tools console-tools
	$(PYTHON) -m pytest --quiet --jobs $(CASE_JOBS) testing/processes

echo-test: lint $(TEST_STAGES)
	$(NEXTEST) --filterset '$(ECHO_TEST)'
