#!/usr/bin/env bash
# Shows that the simulator can fail: plants each bug of this folder in a scratch copy of HEAD, and expects the quick
# set of seeds to catch it. Arguments name patches; the default is all of them.
set -euo pipefail
cd "$(dirname "$0")"
(($#)) || set -- *.patch
patches=$PWD
root=$(git rev-parse --show-toplevel)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git -C "$root" archive HEAD | tar -x -m -C "$scratch"
cd "$scratch"
export CARGO_TARGET_DIR=$root/target/planted RUST_BACKTRACE=0

seeds() {
    cargo build --quiet --locked --profile sim -p retract-sim 2>build.log || { cat build.log >&2 && exit 2; }
    "$CARGO_TARGET_DIR/sim/retract-sim" seeds --count 200 --max-failures 200 --threads "${THREADS:-$(nproc)}" >seeds.log
}

seeds || { echo "The seeds fail even without a planted bug." && exit 2; }
missed=0
for name; do
    patch -s -p1 <"$patches/$name"
    if seeds; then
        echo "MISSED $name"
        missed=1
    else
        echo "caught $name: $(tail -n 1 seeds.log)"
        echo "    $(head -n 1 seeds.log)"
    fi
    patch -s -p1 -R <"$patches/$name"
done
exit "$missed"
