# Entry points for a fresh Debian 12 machine. Each installs the packages that it lacks.

CORE_COUNT := $(shell nproc)
# A compiler process takes up to 1.5 GiB.
JOBS ?= $(shell awk '/MemAvailable/ { n = int($$2 / 1572864); print (n < 1 ? 1 : n < $(CORE_COUNT) ? n : $(CORE_COUNT)) }' /proc/meminfo)
PYTEST_ARGS ?=
FUZZ_SECONDS ?= 10
# 0 selects a random seed.
FUZZ_SEED ?= 0
PYTHON := /usr/bin/python3

# $(call compile,DIRECTORY,SANITIZERS,TARGET)
compile = cmake -S . -B $(1) -G Ninja --log-level=WARNING -DFHV_SANITIZER=$(2) && cmake --build $(1) -j $(JOBS) --target $(3)
# $(call run_tests,DIRECTORY)
run_tests = FHV_BUILD_DIRECTORY=$(abspath $(1)) $(PYTHON) -m pytest --numprocesses auto $(PYTEST_ARGS)

.PHONY: build build-all build-asan build-tsan build-fuzz test test-large test-mutations campaign test-asan test-tsan
.PHONY: fuzz lint profile demo package clean
.NOTPARALLEL:

build: dependencies-build
	$(call compile,build,,fhv)

build-all: dependencies-build
	$(call compile,build,,all)

test: dependencies-test build-all
	$(call run_tests,build)

test-large: dependencies-test dependencies-test-large dependencies-package build-all
	$(call run_tests,build) --numprocesses 0 -m large

# Removes each safety rule in turn, in a scratch copy, and shows the check that fails.
test-mutations: dependencies-build dependencies-test
	cd tests && $(PYTHON) -m mutation --jobs $(JOBS)

campaign: dependencies-build dependencies-test
	$(call compile,build,,simulate)
	nice build/simulate --interrupted-moves 1000000 --jobs $(JOBS)

build-asan test-asan: SANITIZERS := address,undefined
build-tsan test-tsan: SANITIZERS := thread
build-asan build-tsan: dependencies-build dependencies-test
	$(call compile,$@,$(SANITIZERS),all)

test-asan test-tsan: test-%: build-%
	FHV_SANITIZER=$(SANITIZERS) $(call run_tests,build-$*)

build-fuzz: SANITIZERS := address,undefined,fuzzer-no-link
build-fuzz: dependencies-build dependencies-test
	$(call compile,$@,$(SANITIZERS),fuzz_targets)

fuzz: build-fuzz
	scripts/run-fuzzers build-fuzz $(FUZZ_SECONDS) $(FUZZ_SEED) $(JOBS)

# clang-tidy needs the compilation database and the generated headers.
lint: dependencies-lint dependencies-test build
	scripts/lint $(JOBS)

# Replaces cmake/profile.tar.xz. Needs root.
profile: dependencies-build dependencies-test
	cmake -S . -B build-profile -G Ninja --log-level=WARNING -DFHV_RECORD_PROFILE=ON
	cmake --build build-profile -j $(JOBS) --target fhv fhv-load virtqueue_benchmark
	scripts/record-profile build-profile

demo: dependencies-build
	$(call compile,build,,fhv fhv-load)
	$(PYTHON) bench/demo

package: dependencies-package build
	packaging/build-package build/fhv dist

clean:
	rm -rf build build-asan build-tsan build-fuzz build-profile dist

dependencies-%:
	@scripts/install-dependencies $*
