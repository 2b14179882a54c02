#!/usr/bin/env bash
# Overloads one cell whose three relays share a single core, and prints what was delivered in each 5 s.
#
#   bench/overload.sh             everything, once
#   bench/overload.sh flood       one measurement: a function below
#
# It needs Linux, jq, taskset and driftwood-lab on PATH, and an idle machine of 8 cores. $BEST is the cell's
# highest rate with a p99 under 100 ms, which `ramp` finds. $PLAYER names another build of the lab,
# to play the same workloads. Runs are kept in $OUT.
set -euo pipefail

OUT=${OUT:-out/overload}
SEED=${SEED:-1}
BEST=${BEST:-3500}
PLAYER=${PLAYER:-driftwood-lab}
CORE=$(($(nproc --all) - 1))
devices=400

# crowd PID: moves the relays of a run onto the core, replacements included, until the run ends.
crowd() {
	local child
	while kill -0 "$1" 2>/dev/null; do
		for child in $(pgrep -P "$1"); do
			if [[ $(readlink "/proc/$child/fd/2") == */lab-logs/c[0-9]* ]]; then
				taskset -apc "$CORE" "$child" >/dev/null 2>&1 || true # it may just have been destroyed
			fi
		done
		sleep 1
	done
}

# play NAME WORKLOAD_ARGUMENTS...
play() {
	local dir=$OUT/$1 run
	shift
	mkdir -p "$dir"
	driftwood-lab workload "$@" --seed "$SEED" >"$dir/workload.jsonl"
	GOMAXPROCS=2 taskset -c "0-$((CORE - 1))" "$PLAYER" run "$dir/workload.jsonl" --out "$dir" \
		--devices-per-process 50 --device-store memory >"$dir/run.log" 2>&1 &
	run=$!
	crowd $run
	wait $run
	driftwood-lab check "$dir/history.jsonl" --json >"$dir/verdict.json" || [[ $? == 1 ]]
}

# show NAME: a quiet sender is one that sends less than half of an equal share of the best rate.
show() {
	jq -rn --arg name "$1" --slurpfile verdict "$OUT/$1/verdict.json" --argjson share "$((BEST / devices / 2))" '
		[inputs | select(.ev == "send" or .ev == "received") | [.ev == "send", .id, .due // .at, .from]] |
		map(select(.[0])) as $sends | map(select(.[0] | not)) as $arrivals |
		($sends | map(.[2]) | [min, max]) as [$start, $last] |
		([$sends | group_by(.[3])[] | select(length <= $share * ($last - $start) / 1e6)[]]) as $quiet |
		([$quiet + $arrivals | group_by(.[1])[] | select(.[0][0]) | ((.[1][2] // infinite) - .[0][2]) / 1000] | sort) as $waits |
		($arrivals | group_by((.[2] - $start) / 5e6 | floor) | map(length / 5 | round)) as $rates |
		"\($name): \($rates | join(" ")) a second, quiet p99 \($waits[($waits | length) * 0.99 | floor] // "none") ms, " +
			if $verdict[0].ok then "ok" else [$verdict[0].violations[] | "\(.count) x \(.breach)"] | join("; ") end
	' "$OUT/$1/history.jsonl"
}

ramp() {
	play ramp one-cell-ramp --devices $devices --rate $((2 * BEST))
	jq -r '"ramp: \(.figures.sustained_rate | round) a second"' "$OUT/ramp/verdict.json"
}

# flood: three times the best rate, for 20 s.
flood() {
	play flood one-cell --devices $devices --rate $((3 * BEST)) --duration 20s
	show flood
}

# deluge: eight times the best rate for 10 s, with a burn.
deluge() {
	play deluge one-cell --devices $devices --rate $((8 * BEST)) --duration 10s --fault burn
	show deluge
}

# storm: at two thirds of the best rate, three times as many devices again connect after 16 s.
storm() {
	play storm connect-storm --devices $((4 * devices)) --rate $((2 * BEST / 3)) --duration 40s
	show storm
}

# surge RATE: twice a best rate for 20 s, on a cell whose relays have two cores each. It needs 32 cores.
surge() {
	devices=2000 BEST=$1
	OUT=$OUT "$(dirname "$0")/run.sh" play surge one-cell --rate $((2 * BEST)) --duration 20s -- \
		--relay-cores 2 --devices-per-process 100 --device-store memory
	show surge
}

everything() {
	ramp
	flood
	deluge
	storm
}

"${@:-everything}"
