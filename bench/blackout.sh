#!/usr/bin/env bash
# Plays fleet-blackout on one machine, and prints how long the return took and what it cost.
#
#   bench/blackout.sh 0.02            800 devices in 20 cells, which shows the search and the packets
#   CELLS=1 bench/blackout.sh 0.05    2,000 devices in one cell, which shows a full cell's load
#
# It needs root, jq, iproute2, driftwood-lab on PATH, four cores and four minutes. $PLAYER names another build
# of the lab, to play the same workload. $FLAGS go to the lab, and the run is kept in $OUT.
set -euo pipefail

# Each part of the network gets a namespace, so that the kernel counts its packets apart.
[[ -n ${INSIDE:-} ]] || INSIDE=1 exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"

scale=${1:-0.02}
player=$(realpath "$(command -v "${PLAYER:-driftwood-lab}")")
lab=$(realpath "$(command -v driftwood-lab)")
roles=(signer relays relays relays devices)
read -ra flags <<<"${FLAGS:-}"
mkdir -p "${OUT:=out/blackout}"
cd "$OUT"
rm -rf share? data? run

"$lab" workload fleet-blackout --scale "$scale" --cells "${CELLS:-20}" --seed "${SEED:-1}" --out workload.jsonl
devices=$(head -n 1 workload.jsonl | jq .devices)
start=$(($(date +%s) + 30 + devices / 400))
back=$((start + $(jq 'select(.op == "online").t / 1000' workload.jsonl)))

address() { echo "198.18.0.$(($1 + 1))"; }
for i in "${!roles[@]}"; do echo "$(address "$i") ${roles[i]}"; done >hosts
ip link add br0 type bridge
ip link set br0 up
holders=() shares=()
for i in "${!roles[@]}"; do
	read -r holder < <(unshare --net sh -c 'echo $$; exec sleep infinity')
	holders+=("$holder")
	ip link add "v$i" type veth peer name eth0 netns "$holder"
	ip link set "v$i" master br0 up
	nsenter -t "$holder" -n sh -c "ip link set lo up; ip addr add $(address "$i")/24 dev eth0; ip link set eth0 up
		echo 16384 65000 >/proc/sys/net/ipv4/ip_local_port_range"
	GOMAXPROCS=$([[ ${roles[i]} == devices ]] && echo 4 || echo 2) nsenter -t "$holder" -n \
		"$player" share workload.jsonl --hosts hosts --host "$(address "$i")" --seed 4711 --start "$start" --data "data$i" --out "share$i" \
		--devices-per-process 400 --device-store memory --no-mirror --links sockets --counts "${flags[@]}" >"log$i" 2>&1 &
	shares+=($!)
done

# packets_at TIME: waits until then, and prints the packets that have crossed the devices' links, both ways.
packets_at() {
	while ((EPOCHSECONDS < $1)); do sleep 0.05; done
	nsenter -t "${holders[-1]}" -n ip -json -statistics link show eth0 | jq '.[0].stats64 | .rx.packets + .tx.packets'
}
before=$(packets_at "$back")
after=$(packets_at $((back + 10)))
for share in "${shares[@]}"; do
	wait "$share" || { tail -n 5 log? >&2 && exit 2; }
done
rm -rf data?

"$lab" merge share? --out run >/dev/null
status=0
"$lab" check run/history.jsonl >verdict || status=$?

echo "For each device, in the 10 s after the return; and until the end"
for counts in share?/lab-logs/*.counts; do
	# A relay that was burned may have been killed in the middle of a line.
	jq -Rnc --argjson back "$back" '[inputs | fromjson?] as $all |
		def by($t): [$all[] | select(.at <= $t)][-1] // {};
		by($back) as $from | by($back + 10) as $soon | $all[-1] // {} | del(.at) | to_entries[] |
		{key, soon: (($soon[.key] // 0) - ($from[.key] // 0)), all: (.value - ($from[.key] // 0))}' "$counts"
done | jq -rs --argjson devices "$devices" 'group_by(.key)[] | select(.[0].key | test("memory|^devices ") | not) |
	[.[0].key, (map(.soon) | add / $devices), (map(.all) | add / $devices)] | select(.[2] >= 0.1) | @tsv' |
	awk -F '\t' '{ printf "  %-36s %10.1f %10.1f\n", $1, $2, $3 }'
"$lab" phases run/history.jsonl | sed -n '/^Devices return/,/over its own limit/p'
grep 'safe to burn again' verdict | tail -n 1
echo "$(((after - before) / devices)) packets on a returning device's link in 10 s"
tail -n 1 verdict
exit $status
