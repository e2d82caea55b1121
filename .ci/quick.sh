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

quick_crates() {
    rust_tests "${packages[*]}" "${targets[@]}"
}

quick() {
    local crate parts=(quick_clippy)
    changed=$(git diff --name-only --merge-base "$1" && git ls-files --others --exclude-standard)
    # With these three the libraries get the same features as in a build of everything, so they are not built again.
    packages=(-p retract -p retract-peer -p retract-traffic) targets=("--lib --bins")
    for crate in crates/*; do
        has_changed "^$crate/" || continue
        packages+=(-p "${crate#crates/}")
        mapfile -t -O "${#targets[@]}" targets < <(test_programs "$crate")
    done
    python_packages
    announce Building
    # Asking for the examples too turns on the features that tests use.
    cargo build --locked "${packages[@]}" --bins --examples
    # shellcheck disable=SC2048,SC2086
    ! has_changed '^crates/' || cargo test --locked --no-run "${packages[@]}" ${targets[*]}
    export RETRACT_BIN=${CARGO_TARGET_DIR:-$PWD/target}/debug/retract
    if has_changed '^crates/'; then parts+=(quick_crates); fi
    if has_changed '^(crates/|Cargo|clients/python/|tests/bugs/)'; then parts+=(test_bugs); fi
    if has_changed '\.py$'; then parts+=(quick_python); fi
    if has_changed '^web/'; then parts+=(quick_editor); fi
    run_all "${parts[@]}"
}
