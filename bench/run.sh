#!/usr/bin/env bash
# Measures the figures of docs/performance.md, and prints one line for each run.
#
#   bench/run.sh                          everything, once
#   bench/run.sh cell nats pause 1        one measurement: a function below, with its arguments
#
# It needs Linux, jq, driftwood-lab and nats-server on PATH, and an idle machine of 16 cores or more.
# Runs are kept in $OUT. $SEED picks another draw of the traffic.
# $DATA takes the relays' disks, so that $OUT can be in memory, where writing histories holds up no sync.
set -euo pipefail

OUT=${OUT:-out/bench}
SEED=${SEED:-1}
faults=(kill pause cut slow withhold burn)
packed=(--devices-per-process 250 --device-store memory)

# play NAME WORKLOAD_ARGUMENTS... -- RUN_FLAGS...
play() {
	local dir=$OUT/$1 workload=()
	shift
	while [[ $1 != -- ]]; do
		workload+=("$1")
		shift
	done
	shift
	mkdir -p "$dir"
	driftwood-lab workload "${workload[@]}" --seed "$SEED" >"$dir/workload.jsonl"
	if ! driftwood-lab run "$dir/workload.jsonl" --out "$dir" --data "${DATA:-$dir}" "$@" >"$dir/run.log" 2>&1; then
		tail "$dir/run.log" >&2
		return 1
	fi
	judge "$dir"
}

# A broken promise is a result, which show prints.
judge() {
	driftwood-lab check "$1/history.jsonl" --json "${@:2}" >"$1/verdict.json" || [[ $? == 1 ]]
}

# show NAME TEXT: TEXT is the inside of a jq string, with the figures as . and the costs as $cost.
show() {
	jq -r --arg name "$1" --slurpfile report "$OUT/$1/report.json" '
		def ms: if . == null then "never" elif . < 100 then (. * 10 | round) / 10 else round end;
		def waits: "p50 \(.p50_ms | ms) p99 \(.p99_ms | ms) max \(.max_ms | ms)";
		$report[0] as $cost | . as $verdict |
		def each_send: . / $cost.sends | round;
		def cpu: "\($cost.relay_cpu_seconds * 1e6 | each_send) us";
		def bytes: "\($cost.device_link_bytes | each_send) B";
		def again: "\($cost.device_second_offer_bytes / $cost.device_link_bytes * 1000 | round / 10)% again";
		def each_day: . / $cost.devices / $cost.seconds * 86400;
		def quiet: "\($cost.device_wire_bytes | each_day / 1e4 | round / 100) MB a day, " +
			"\($cost.device_radio_wakeups | each_day / 14.4 | round / 100) wake-ups a minute";
		.figures | "\($name): '"$2"', " +
			if $verdict.ok then "ok" else [$verdict.violations[] | "\(.count) x \(.breach)"] | join("; ") end
	' "$OUT/$1/verdict.json"
}

# cell SYSTEM FAULT [SEAT]: 2,000 messages a second. Waits are those of the 10 s after the fault.
# shellcheck disable=SC2016
cell() {
	local name=cell-$1-$2${3:+-$3}
	play "$name" one-cell --fault "$2" --seat "${3:-0}" -- --system "$1" --relay-cores 2 "${packed[@]}"
	if [[ $2 == none ]]; then
		show "$name" '\(.waits | waits), saved \(.to_saved | waits), \(cpu), \(bytes), \(again), \($cost.relay_idle_rss_bytes / $cost.devices / 1024 | round) KiB'
	else
		show "$name" '\(.faults[0].waits | waits)'
	fi
}

# disks FAULT: the same, with each device a process that has its own database.
# shellcheck disable=SC2016
disks() {
	play "disks-$1" one-cell --fault "$1" -- --relay-cores 2
	show "disks-$1" '\(.faults[0].waits // .waits | waits), \($cost.device_pss_bytes / 1e4 | round / 100) MB a device'
}

# ramp SYSTEM FAULT TOP_RATE: the highest rate with a p99 under 100 ms, and the p50/p99 at each rate.
ramp() { climb ramp "$@"; }

# stairs SYSTEM FAULT TOP_RATE: the same in seven equal steps. At 28,000 a second the devices need 26 cores.
stairs() { climb stairs "$@"; }

climb() {
	local name=$1-$2-$3
	play "$name" "one-cell-$1" --fault "$3" --rate "$4" -- --system "$2" --relay-cores 2 --devices-per-process 100 --device-store memory
	show "$name" '\(.sustained_rate | round) a second (\([.course[] | "\(.count / 5000 | ms)k: \(.p50_ms | ms)/\(.p99_ms | ms)"] | join(", ")))'
}

# pairs SYSTEM running|new: bytes on both devices' links for each message.
pairs() {
	play "pairs-$1-$2" "$2-pairs" -- --system "$1" --relay-cores 2 "${packed[@]}"
	show "pairs-$1-$2" '\(bytes), \(cpu), \(.waits | waits)'
}

# field [FAULT...]: what each fault adds to the p99 on each class of link, in its round trips.
# The runs use little CPU, so they share the machine.
field() {
	local fault runs=() run
	(($#)) || set -- "${faults[@]}"
	play field-calm field-links --calm -- "${packed[@]}" &
	runs+=($!)
	for fault; do
		play "field-$fault" field-links --fault "$fault" -- "${packed[@]}" &
		runs+=($!)
	done
	for run in "${runs[@]}"; do
		wait "$run"
	done
	show field-calm '\(again), \([.by_link[] | "rtt \(.link.rtt_ms): p50 \(.p50_ms | ms) p99 \(.p99_ms | ms)"] | join(", "))'
	for fault; do
		judge "$OUT/field-$fault" --twin "$OUT/field-calm/history.jsonl"
		# shellcheck disable=SC2016
		show "field-$fault" '\([$verdict.twin.classes[] | "rtt \(.link.rtt_ms): +\(.extra_p99_ms // infinite | ms)"] | join(", "))'
	done
}

# Half an hour, so that the first minute's exchanges do not count for a whole day.
idle() {
	play idle idle --duration 30m -- "${packed[@]}"
	show idle '\(quiet)'
}

blocked() {
	play blocked blocked -- "${packed[@]}"
	show blocked '\(quiet)'
}

# photo: the two photos' waits are the longest. Texts that meet the break are left out.
photo() {
	play photo photo -- "${packed[@]}"
	show photo '\(.by_link[-1] | "p50 \(.p50_ms | ms) p90 \(.p90_ms | ms) max \(.max_ms | ms)")'
}

drain() {
	play drain drain -- --devices-per-process 250
	show drain '\(.returns[0] | .drained.max_ms - .served.max_ms | ms) ms from first to last'
}

# returning WORKLOAD [FAULT]: from a link's return until the mail has arrived both ways, as median/p90/worst.
returning() {
	local name=$1-${2:-none}
	play "$name" "$1" --fault "${2:-none}" -- "${packed[@]}"
	# shellcheck disable=SC2016
	show "$name" '\(.exchanges | "\(.completed) of \(.count), " + ([.by_link[] | "rtt \(.link.rtt_ms): \(.p50_ms | ms)/\(.p90_ms | ms)/\(.max_ms | ms)"] | join(", "))), \($cost.device_wire_bytes / $cost.devices | round) B a device'
}

broadcast() {
	play broadcast broadcast -- --devices-per-process 250
	show broadcast 'saved \(.to_saved | waits), received \(.waits | waits)'
	jq -rs '(map(select(.ev == "accepted").at) | max) - (map(select(.ev == "send").due) | min) |
		"broadcast: all accepted in \(. / 1000 | round)"' "$OUT/broadcast/history.jsonl"
}

# peak: the whole network through a burn, with every device a process.
peak() {
	play peak burn-at-peak --
	show peak '\(.waits | waits), \(cpu), \(bytes), roster everywhere in \(.rosters[-1].prompt.max_ms | ms)'
}

everything() {
	local system fault seat workload
	for system in nats driftwood; do
		cell $system none
		pairs $system running
		pairs $system new
	done
	for seat in 0 1 2; do
		cell nats kill $seat
		cell nats pause $seat
		for fault in "${faults[@]}"; do
			cell driftwood "$fault" $seat
		done
	done
	ramp nats none 4000
	ramp driftwood none 40000
	ramp driftwood kill 40000
	disks none
	disks pause
	field
	idle
	blocked
	photo
	drain
	for workload in short-break long-break break-backlog wakes; do
		returning $workload cut
	done
	broadcast
	peak
}

"${@:-everything}"
