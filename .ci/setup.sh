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

# Runs scripts of tests/bugs side by side. They mostly wait.
bug_scripts() {
    pytest tests/bugs -q -n $(($(nproc) / 2 + 2)) "$@"
}

# For work that only computes: it gives way to the tests on real processes, whose peers take a long stall for a failure.
yield_cores() {
    renice -n 19 -p "$BASHPID" >/dev/null
}

# Builds that share the disk can hold up an fsync for seconds, which a peer rightly takes for a failure of its disk.
folders_in_memory() {
    [[ -z ${TMPDIR-} && -w /dev/shm ]] || return 0
    (($(df -Pk /dev/shm | awk 'NR == 2 { print $4 }') < 8 << 20)) || export TMPDIR=/dev/shm
}

# Runs a function in a shell of its own, and leaves a line about it in a file.
run_part() {
    local began=$SECONDS verdict=ok
    announce "$1"
    # In a condition, bash would ignore `set -e` inside the function.
    set +e
    (set -e && "$1")
    # shellcheck disable=SC2181
    (($? == 0)) || verdict=FAILED
    set -e
    printf '%-7s %-18s %4d s\n' "$verdict" "$1" $((SECONDS - began)) >"$2"
}

# How cargo, pytest, vitest and our own scripts name what failed.
failure_lines='^FAILED|^MISSED|^error| FAIL |^---- .* ----$|panicked at'

# Runs each named function, goes on after a failure, and ends with one line for each. With eight cores or more they run
# side by side, and print in turn. Those named in $in_turn need the cores, so each waits for all that come before it.
run_all() {
    local part folder
    local -A job
    folder=$(mktemp -d)
    # shellcheck disable=SC2064
    trap "end_jobs; rm -rf '$folder'" EXIT
    if (($(nproc) >= 8)); then
        # Each job gets a process group, so that all of it can be ended.
        set -m
        for part in "${@:2}"; do
            [[ " ${in_turn-} " != *" $part "* ]] || continue
            run_part "$part" "$folder/$part" </dev/null >"$folder/$part.log" 2>&1 &
            job[$part]=$!
        done
        set +m
    fi
    for part; do
        if [[ ${job[$part]-} ]]; then
            wait "${job[$part]}"
            cat "$folder/$part.log"
        else
            run_part "$part" "$folder/$part" 2>&1 | tee "$folder/$part.log"
        fi
    done
    announce Results
    cat "${@/#/$folder/}"
    # What failed is said again, so that the end of a long log is enough.
    for part; do
        grep -q ^ok "$folder/$part" || grep -aE -A 1 "$failure_lines" "$folder/$part.log" | cut -c 1-200 | tail -n 24 || true
    done
    ! grep -q ^FAILED "${@/#/$folder/}"
}

end_jobs() {
    local job
    for job in $(jobs -pr); do kill -- "-$job"; done
}
