#!/usr/bin/env bash
# Runs the fuzz targets side by side: fuzz/run.sh [SECONDS] [TARGET...]. Needs `cargo install --locked cargo-fuzz`.
# A finding is left in fuzz/artifacts, and each target's output in fuzz/target/TARGET.log.
set -euo pipefail
cd "$(dirname "$0")"
seconds=${1:-300}
shift || true
(($#)) || set -- backup change log snapshot wire word

cargo run --quiet --example seed
cargo fuzz build --sanitizer none
for target; do
    cargo fuzz run --sanitizer none "$target" -- -max_total_time="$seconds" -timeout=10 >"target/$target.log" 2>&1 &
done
wait
failed=0
for target; do
    echo "$target: $(grep '^Done' "target/$target.log" || echo "FAILED; see fuzz/target/$target.log")"
    grep -q '^Done' "target/$target.log" || failed=1
done
exit "$failed"
