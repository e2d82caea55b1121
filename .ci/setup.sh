# shellcheck shell=bash
# What ./test and .ci/run share. Everything is installed inside the checkout.

announce() {
    printf '\n==== %s (at %d s)\n' "$*" "$SECONDS"
}

need() {
    command -v "$1" >/dev/null || { echo "These tests need $1 on PATH. $2" >&2 && return 1; }
}

# Installs a folder's locked npm packages, unless they are there already.
npm_packages() {
    need npm "Install Node 20 or later."
    [[ $1/node_modules/.package-lock.json -nt $1/package-lock.json ]] || npm ci --prefix "$1" --no-audit --no-fund
}

# Makes .venv with the Python test tools, and puts it on PATH.
python_packages() {
    need python3 "Install Python 3.11 or later."
    if ! [[ .venv/installed -nt tests/requirements.txt ]]; then
        python3 -m venv .venv
        .venv/bin/pip install --quiet --disable-pip-version-check -r tests/requirements.txt
        touch .venv/installed
    fi
    PATH=$PWD/.venv/bin:$PATH
}

# Runs each named function in a shell of its own, goes on after a failure, and ends with one line for each.
run_all() {
    local part status results=() failed=0
    for part in "$@"; do
        announce "$part"
        # In a condition, bash would ignore `set -e` inside the function.
        set +e
        (set -e && "$part")
        status=$?
        set -e
        if ((status)); then results+=("FAILED  $part") failed=1; else results+=("ok      $part"); fi
    done
    announce Results
    printf '%s\n' "${results[@]}"
    return "$failed"
}
