BUILD_PACKAGES := build-essential cmake pkg-config libasound2-dev
TEST_PACKAGES := iptables libnss3-tools nftables procps prometheus \
	chromium espeak-ng faketime flite iproute2 libasound2-plugins pocketsphinx-testdata pulseaudio pulseaudio-utils \
	openssl python3-dev python3-venv shellcheck tmux dbus-daemon pipewire-pulse wireplumber \
	baresip-core kamailio kamailio-tls-modules sip-tester
QUAYVOX := target/release/quayvox
PYTHON := .venv/bin/python
ACCEPTANCE_TARGETS := $(addprefix acceptance-,scenarios limits faults wifi audio bridge console browser recording sweeps years)

.PHONY: $(ACCEPTANCE_TARGETS) build voice-module c-library aarch64 demo test check lint acceptance bench package check-package build-packages test-packages
.NOTPARALLEL:

# These embed browser voice. `demo` needs no WebAssembly toolchain, and uses one that is installed.
HAS_VOICE_MODULE := $(wildcard target/wasm/module)
VOICE_TARGETS := build $(ACCEPTANCE_TARGETS) $(if $(HAS_VOICE_MODULE),demo)
$(VOICE_TARGETS): export QUAYVOX_VOICE_MODULE := $(CURDIR)/target/wasm/module

build: voice-module
	cargo build --locked --release --package quayvox

voice-module: build-packages
	tools/build-wasm.sh

c-library: build-packages
	cargo build --locked --release --package quayvox-ffi

aarch64: build-packages
	@tools/install-packages.sh g++-aarch64-linux-gnu
	tools/build-aarch64.sh

demo: build-packages $(if $(HAS_VOICE_MODULE),voice-module)
	cargo build --locked --release --package quayvox
	$(QUAYVOX) loadtest scenarios/demo.toml --report output/demo/report.json \
		--html output/demo/report.html --wav-dir output/demo

# `check` has the lint and the quick tests. `make test STAGES=browser-tests` runs one stage of .ci/stages.mk.
test check lint: test-packages
	@.ci/run-stages $(or $(STAGES),$@)

# Hours of full-size runs, for 16 idle cores or more. `make -k acceptance` continues after a miss.
acceptance: $(ACCEPTANCE_TARGETS)
$(ACCEPTANCE_TARGETS): build .venv/test.installed

acceptance-scenarios:
	$(PYTHON) tools/acceptance.py
	$(PYTHON) tools/acceptance.py peak --stray-datagrams-per-s 20000 --output-directory output/stray
	QUAYVOX=$(QUAYVOX) $(PYTHON) tools/operate_under_load.py
	QUAYVOX=$(QUAYVOX) $(PYTHON) tools/measure_growth.py

acceptance-limits:
	$(PYTHON) tools/acceptance.py limits --executor simulate --jobs 3
	$(PYTHON) tools/acceptance.py limits

acceptance-faults:
	$(QUAYVOX) simulate --random 100000
	$(PYTHON) tools/seed_bugs.py
	$(PYTHON) -m tools.promise_check --binary $(QUAYVOX) --duration-s 100
	QUAYVOX=$(QUAYVOX) $(PYTHON) testing/processes/check_features.py
	$(PYTHON) -m tools.promise_check.storage --binary $(QUAYVOX)
	cargo test --locked --release --package quayvox-control -- --ignored
	cargo test --locked --release --package quayvox-node --lib disk:: -- --ignored
	cargo test --locked --release --package quayvox --test ctl -- --ignored disks:: limits::
	cargo test --locked --release --workspace --test engine --test relay -- --ignored faulty_
	tools/fuzz.sh

acceptance-wifi:
	@tools/install-packages.sh libgsl-dev libns3-dev libsqlite3-dev
	cargo test --locked --release --package quayvox-harness --test wifi_model -- --ignored --nocapture

acceptance-audio: .venv/acceptance.installed
	cargo test --locked --release --package quayvox --test headset -- --ignored --test-threads 1
	@tools/install-packages.sh alsa-utils cpio kmod qemu-system-x86
	QUAYVOX=$(QUAYVOX) $(PYTHON) testing/processes/check_sound_card.py
	$(PYTHON) tools/measure_speech_quality.py
	@tools/install-packages.sh asterisk-core-sounds-en lincity-ng-data scratch \
		$(foreach language,en es fr it ru,asterisk-core-sounds-$(language)-g722)
	QUAYVOX=$(QUAYVOX) $(PYTHON) tools/measure_intelligibility.py
	QUAYVOX=$(QUAYVOX) $(PYTHON) tools/measure_outage_speech.py
	for language in en da; do QUAYVOX=$(QUAYVOX) $(PYTHON) tools/measure_announcements.py $$language || exit; done

# Needs root, for network namespaces.
acceptance-bridge:
	@tools/install-packages.sh asterisk-core-sounds-en-g722
	QUAYVOX=$(QUAYVOX) PYTHONPATH=tools $(PYTHON) testing/processes/check_bridge_speed.py
	cargo run --locked --release --package quayvox-telephony --example codec_cost -- \
		/usr/share/pocketsphinx/test/data/librivox/sense_and_sensibility_01_austen_64kb-0870.wav

acceptance-console:
	QUAYVOX=$(QUAYVOX) $(PYTHON) tools/console_benchmark.py shift-change

# Needs root, for network namespaces.
acceptance-browser: .venv/acceptance.installed
	@tools/install-packages.sh xvfb
	QUAYVOX=$(QUAYVOX) $(PYTHON) tools/voice_benchmark.py

acceptance-recording:
	QUAYVOX=$(QUAYVOX) $(PYTHON) tools/recording_benchmark.py

acceptance-years:
	QUAYVOX=$(QUAYVOX) $(PYTHON) tools/operate_for_years.py

acceptance-sweeps:
	$(PYTHON) tools/sweep.py --output-directory output/sweeps --jobs 8
	$(PYTHON) tools/sweep_cells.py --output-directory output/sweeps --jobs 8

package: build
	@tools/install-packages.sh dpkg-dev help2man lintian python3
	packaging/build-deb.sh $(QUAYVOX) output
	lintian --fail-on error,warning output/quayvox_*.deb

# Boots the package on an emulated device.
check-package: package .venv/test.installed
	@tools/install-packages.sh alsa-utils cpio kmod qemu-system-x86 systemd
	QUAYVOX=$(QUAYVOX) $(PYTHON) testing/processes/check_headset_service.py output/quayvox_*.deb

# Needs root, for network namespaces.
bench: build
	@tools/install-packages.sh ethtool iproute2 mumble-server nftables procps
	cargo run --locked --release --package quayvox-bench -- $(or $(BENCH_ARGS),capacity)

build-packages:
	@command -v cargo >/dev/null || { echo "cargo is missing: install Rust 1.95 or later with rustup" >&2; exit 1; }
	@tools/install-packages.sh $(BUILD_PACKAGES)

test-packages: build-packages
	@tools/install-packages.sh $(TEST_PACKAGES)

.venv/%.installed: tools/requirements-%.txt | test-packages
	python3 -m venv .venv
	$(PYTHON) -m pip install --quiet --disable-pip-version-check --requirement $<
	touch $@

crates/console/node_modules: crates/console/package-lock.json
	@command -v npm >/dev/null || tools/install-packages.sh npm
	npm --prefix crates/console ci --silent
	touch $@
