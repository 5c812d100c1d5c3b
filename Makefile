# Every target first installs its missing Debian packages, which packages.txt lists.

PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
MEMORY_GIB := $(shell awk '/^MemTotal:/ { print int($$2 / 1048576) }' /proc/meminfo)
# $(call count_jobs,CORES,GIB): how many jobs of that size fit on this machine, at least 1.
count_jobs = $(shell printf '%s\n' $$(($(CORE_COUNT) / $(1))) $$(($(MEMORY_GIB) / $(2))) | \
	sort -n | sed 's/^0$$/1/;q')
JOBS ?= $(call count_jobs,1,2)
# Each system test runs a whole cluster.
SYSTEM_TEST_JOBS ?= $(call count_jobs,4,6)

FUZZ_TARGETS ?= cache datagram map native nbd nvme pool vhost
FUZZ_SECONDS ?= 600

CONFIGURE := cmake -G Ninja --log-level=WARNING -DCMAKE_CXX_COMPILER_LAUNCHER=ccache
SOURCE_DIRECTORIES := $(wildcard examples include src tests tools)
find_sources = $(sort $(foreach extension,$(1),$(shell find $(2) -name '*.$(extension)')))

.PHONY: build package demo test unit-test system-test upgrade-test fuzz lint format format-fixture configure-tests clean

build: packages-build
	$(CONFIGURE) -B build
	cmake --build build -j $(JOBS)

package: build packages-package
	cd build && cpack

demo: build packages-demo
	PYTHONPATH=tools $(PYTHON) -m demo

test: unit-test system-test

configure-tests: packages-build packages-test
	$(CONFIGURE) -B build/test -DSYMBLOCK_TESTS=ON -DSYMBLOCK_SANITIZERS=address,undefined

unit-test: configure-tests
	cmake --build build/test -j $(JOBS) --target unit_tests simulate
	ctest --test-dir build/test -j $(JOBS) --timeout 900 --output-on-failure --no-tests=error

build/guest-kernel: | build packages-test
	tools/download-guest-kernel linux-image-cloud-amd64 $@

# Debian 12's default kernel has no NVMe authentication.
build/guest-kernel-6.12: | build packages-test
	tools/download-guest-kernel linux-image-6.12-cloud-amd64 $@

# Writes this release's fixture of the stored formats.
format-fixture: build configure-tests
	cmake --build build/test -j $(JOBS) --target format-fixture
	PYTHONPATH=tools $(PYTHON) tests/system/cluster_fixture.py

# Runs the fuzz targets side by side, each on one core.
fuzz: packages-build packages-test packages-fuzz
	CC=clang-19 CXX=clang++-19 $(CONFIGURE) -B build/fuzz -DSYMBLOCK_TESTS=ON \
		-DSYMBLOCK_SANITIZERS=address,undefined,fuzzer-no-link \
		-DCMAKE_CXX_FLAGS=-Wno-deprecated-declarations
	cmake --build build/fuzz -j $(JOBS) --target $(FUZZ_TARGETS:=_fuzzer)
	mkdir -p $(FUZZ_TARGETS:%=build/fuzz/corpus/%)
	cd build/fuzz && printf '%s\n' $(FUZZ_TARGETS) | xargs -P $(JOBS) -I NAME env bin/NAME_fuzzer \
		-max_total_time=$(FUZZ_SECONDS) -max_len=16384 -timeout=60 -artifact_prefix=NAME- corpus/NAME

system-test: package build/guest-kernel build/guest-kernel-6.12
	$(PYTHON) -m pytest -n $(SYSTEM_TEST_JOBS) tests/system

# Release 0.4.0, from this repository's history.
build/previous-release:
	rm -rf $@.tmp && mkdir -p $@.tmp
	git archive e14f4e27 | tar -x -C $@.tmp
	mv $@.tmp $@

upgrade-test: build packages-test | build/previous-release
	$(MAKE) -C build/previous-release build
	SYMBLOCK_BINARY=build/previous-release/build/bin/symblock \
		$(PYTHON) -m pytest tests/system/previous_release.py

lint: configure-tests packages-lint
	@echo clang-format-19 --dry-run --Werror
	@clang-format-19 --dry-run --Werror $(call find_sources,c h cpp hpp,$(SOURCE_DIRECTORIES))
	$(PYTHON) -m flake8 $(SOURCE_DIRECTORIES)
	MYPYPATH=tools $(PYTHON) -m mypy --explicit-package-bases $(call find_sources,py,tools)
	NODE_PATH=/usr/share/nodejs /usr/bin/eslint --format unix src/http/web
	$(PYTHON) tools/check_definitions.py src tools tests/simulation
	$(PYTHON) tools/check_layers.py src
	$(PYTHON) tools/check_links.py .
	run-clang-tidy-19 -p build/test -j $(JOBS) -quiet

format: packages-lint
	@clang-format-19 -i $(call find_sources,c h cpp hpp,$(SOURCE_DIRECTORIES))

clean:
	rm -rf build

packages-%:
	@tools/install-packages $*

# apt-get cannot run twice at once, and the builds and tests already use every core.
.NOTPARALLEL:
