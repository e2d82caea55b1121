#!/usr/bin/env bash
# Shows that the simulator can fail. It plants every bug of bugs.txt in a scratch copy of HEAD, each behind its own
# switch so that one build serves all, and expects the first seeds, or the bug's story, to catch each. Arguments name
# bugs; the default is all. With FAILURES=200 it counts the seeds that catch each, and does not stop at the first.
set -euo pipefail
cd "$(dirname "$0")"
bugs=$PWD/bugs.txt
root=$(git rev-parse --show-toplevel)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git -C "$root" archive HEAD | tar -x -m -C "$scratch"
cd "$scratch"
export CARGO_TARGET_DIR=$root/target/planted RUST_BACKTRACE=0

names=()
declare -A stories
while read -r name file story && read -r right && read -r wrong; do
    source=$(<"crates/$file")
    [[ $source == *"$right"* ]] || { echo "$name no longer fits $file" && exit 2; }
    switch="std::env::var(\"PLANTED\").is_ok_and(|bug| bug == \"$name\")"
    printf '%s\n' "${source/"$right"/"${wrong//PLANTED/"$switch"}"}" >"crates/$file"
    names+=("$name")
    stories[$name]=$story
done < <(grep -v '^#\|^$' "$bugs")
(($#)) || set -- "${names[@]}"
cargo build --quiet --locked --profile sim -p retract-sim --bins --tests 2>build.log || { cat build.log >&2 && exit 2; }

seeds() {
    PLANTED=$1 "$CARGO_TARGET_DIR/sim/retract-sim" seeds --count "${SEEDS:-300}" --max-failures "${FAILURES:-1}" \
        --threads "${THREADS:-$(nproc)}" >seeds.log 2>&1
}

story() {
    # shellcheck disable=SC2048,SC2086
    PLANTED=$1 cargo test --quiet --locked --profile sim -p retract-sim --lib -- ${*:2} >story.log 2>&1
}

story none "${stories[@]}" || { echo "The stories fail even without a planted bug:" && cat story.log && exit 2; }
seeds none || { echo "The seeds fail even without a planted bug:" && grep '^seed' seeds.log && exit 2; }
missed=0
for name; do
    if [[ ${stories[$name]} ]] && ! story "$name" "${stories[$name]}"; then
        echo "caught $name: by its story"
        echo "    $(grep -m 1 'left: ' story.log | cut -c 1-160)"
    elif seeds "$name"; then
        echo "MISSED $name"
        missed=1
    else
        echo "caught $name: $(tail -n 1 seeds.log)"
        echo "    $(grep -m 1 '^seed' seeds.log | cut -c 1-160)"
    fi
done
exit "$missed"
