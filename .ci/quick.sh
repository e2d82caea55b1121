# shellcheck shell=bash
# `./test quick`: one build, and then side by side the linters, the changed crates' tests and the quick scripts.
# It leaves out the long histories, the browser, the clients' tests, and the tests of crates that did not change.

has_changed() {
    grep -qE "$1" <<<"$changed"
}

quick_clippy() {
    cargo fmt --all --check
    # A build folder serves one cargo at a time.
    cargo clippy --locked --workspace --all-targets --quiet --target-dir target/style -- -D warnings
}

quick_python() {
    ruff format --check .
    ruff check .
}

quick_editor() {
    npm_packages web
    for check in format:check lint typecheck; do npm run --prefix web "$check"; done
}

# Each test program runs beside the others. They are built, so cargo only finds and starts them.
# shellcheck disable=SC2154
quick_crates() {
    local target pids=() status=0
    for target in "${targets[@]}"; do
        # shellcheck disable=SC2086
        cargo test --locked --quiet --no-fail-fast "${packages[@]}" $target -- "${long_histories[@]/#/--skip=}" &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid" || status=1; done
    return "$status"
}

quick() {
    local crate file parts=(quick_clippy)
    changed=$(git diff --name-only --merge-base "$1" && git ls-files --others --exclude-standard)
    packages=(-p retract) targets=("--lib --bins")
    for crate in crates/*; do
        has_changed "^$crate/" || continue
        packages+=(-p "${crate#crates/}")
        for file in "$crate"/tests/*.rs "$crate"/tests/*/main.rs; do
            [[ ! -f $file ]] || targets+=("--test $(basename "${file%/main.rs}" .rs)")
        done
    done
    python_packages
    announce Building
    cargo build --locked "${packages[@]}" --bins --tests
    export RETRACT_BIN=${CARGO_TARGET_DIR:-$PWD/target}/debug/retract
    if has_changed '^crates/'; then parts+=(quick_crates); fi
    if has_changed '^(crates/|Cargo|clients/python/|tests/bugs/)'; then parts+=(test_bugs); fi
    if has_changed '\.py$'; then parts+=(quick_python); fi
    if has_changed '^web/'; then parts+=(quick_editor); fi
    run_all "${parts[@]}"
}
