# shellcheck shell=bash
# What compare/main-job and compare/main-job-part share: their settings, and the steps of a run.
#
# The caller passes on PROGRAMS, FOLDER and any contracts. It sets `urls`, and fills `peers` with the IDs of their processes.
set -euo pipefail
programs=$(realpath "${1:?the folder of the programs}") folder=$(realpath -m "${2:?a folder for the cluster}")
contracts=() scheme=http tls=()
if (($# > 2)); then
  mapfile -t contracts < <(realpath "${@:3}")
  scheme=https tls=(--tls-cert tls.pem --tls-key tls.key)
  export SSL_CERT_FILE=$folder/tls.pem
fi
: "${GENERATORS:=8}" "${DOCUMENTS:=60000}" "${AUTHORS:=4300}" "${RATE:=50000}" "${RAMP:=25}" "${MEASURE:=120}" "${WARM:=60}"
: "${PORT:=9100}" "${WATCH:=sleep}" "${BENCH:=$programs/retract-bench}" "${CORES:=1}"
BENCH=$(realpath "$BENCH") WATCH=$(realpath -s "$(command -v "$WATCH")")
read -ra load_flags <<<"${LOAD_FLAGS-}"
read -ra peer_flags <<<"${PEER_FLAGS-}"
((CORES == 1)) || peer_flags+=(--cores "$CORES")
mapfile -t cores < <(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status | tr , '\n' | awk -F- '{ for (n = $1; n <= $NF; n++) print n }')
peers=() generators=() urls=

# Makes the cluster's key, and a certificate for the given names.
make_keys() {
  "$programs/retract" init key >/dev/null
  [[ $scheme == http ]] || openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365 -subj /CN=main-job \
    -addext "subjectAltName=$1" -addext basicConstraints=critical,CA:FALSE -keyout tls.key -out tls.pem 2>openssl.log
}

# Starts a peer on the cores from the given one on. Its log and its own flags follow.
start_peer() {
  local own
  own=$(IFS=,; echo "${cores[*]:$1:CORES}")
  taskset -c "$own" "$programs/retract" peer --key key "${tls[@]}" "${peer_flags[@]}" "${@:3}" >"$2" 2>&1 &
  peers+=($!)
  echo "${peers[*]}" >peers.pid
}

# The processor time of each peer so far.
spent_ms() {
  for pid in "${peers[@]}"; do cat "/proc/$pid/stat"; done | awk -v hz="$(getconf CLK_TCK)" '{ printf "%d\n", ($14 + $15) * 1000 / hz }'
}

# The same since an earlier reading: of all together, and of the busiest.
spent_since() {
  paste <(spent_ms) <(echo "$1") | awk '{ ms = $1 - $2; sum += ms; if (ms > most) most = ms } END { print sum, most + 0 }'
}

# Waits until the peers use under a tenth of their cores, for two minutes at most.
await_rest() {
  for _ in {1..120}; do
    before=$(spent_ms)
    sleep 1
    read -r spent _ < <(spent_since "$before")
    ((spent > 100 * ${#peers[@]} * CORES)) || break
  done
}

# Starts the generators whose numbers are in `numbers`, on the cores from `first_spare` on. In the arguments, @N is the number.
numbers=() first_spare=0
start_generators() {
  local spare
  spare=$(IFS=,; echo "${cores[*]:first_spare}")
  generators=()
  for n in "${numbers[@]}"; do
    TOKIO_WORKER_THREADS=$(((${#cores[@]} - first_spare - 1) / ${#numbers[@]} + 1)) taskset -c "$spare" \
      "$BENCH" "${@/@N/$n}" --url "$urls" --key key --retract "$programs/retract" --docs "docs$n.json" >"generator$n.log" &
    generators+=($!)
  done
}

# Takes the number of machines.
make_documents() {
  local replicas=()
  (($1 >= 7)) || replicas=(--replicas 3)
  start_generators create "${contracts[@]}" --count "$DOCUMENTS" --shard @N --shards "$GENERATORS" "${replicas[@]}"
  for pid in "${generators[@]}"; do wait "$pid"; done
}

# The logs now end in a little of each of thousands of documents. Pushing that out costs a snapshot for each, once.
warm() {
  ((WARM > 0)) || return 0
  start_generators load --rate "$RATE" --authors "$AUTHORS" --seconds "$WARM" "${load_flags[@]}"
  wait "${generators[@]}" || true
}

# When a load that is started now can begin, since each author first needs a token.
beginning() {
  echo $(($(date +%s) + 3 + AUTHORS / GENERATORS / 100))
}

# Both take the time at which the load begins.
start_load() {
  rm -f results*.json
  start_generators load --rate "$RATE" --authors "$AUTHORS" --ramp "$RAMP" --seconds "$MEASURE" --start-at "$1" \
    --out results@N.json "${load_flags[@]}"
}

watch_peers() {
  sleep $(($1 + 2 * RAMP + 1 - $(date +%s)))
  before=$(spent_ms)
  "$WATCH" "$MEASURE" >&2
  read -r spent most < <(spent_since "$before")
  peak=$(for pid in "${peers[@]}"; do awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status"; done | sort -n | tail -n 1)
  echo "Peers: $((spent * 1000 / RATE / MEASURE)) us an edit, the busiest $((most / 10 / MEASURE / CORES))% busy, at most $peak MB"
}
