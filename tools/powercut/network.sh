#!/usr/bin/env bash
# network.sh TALLYFERN [SEED] [SECONDS] [REPLICAS]: a lab run in which every kill of a server is a
# power cut. All of them lose power together every 12 s, and a thief strikes at the end.
# Four phones have so many holds that their channels are stored in pieces, and trunks are slow enough
# for some claims to be signed blank.
# Exits with 1 if the audit finds a violation, or if a store was set aside.
set -eu
here=$(cd "$(dirname "$0")" && pwd) seconds=${3:-100} work=$(mktemp -d)
cc -O1 -shared -fPIC -o "$work/shim.so" "$here/shim.c"
"$1" generate --seed "${2:-0}" --phones 1500 --cycle-s 60 --relays 2 --towers 4 --rate 150 --offline-share 0.1 --seconds "$seconds" \
    --breach-channels 200 --breach-at-s $((seconds - 8)) | python3 -c '
import json, random, sys
world, *events = map(json.loads, sys.stdin)
world["world"] |= dict.fromkeys(["replicas", "chain_replicas"], int(sys.argv[1]))
end_ms = events[-1]["t"]
events.append({"t": 0, "op": "delay", "from": "relay-0", "to": "relay-1", "ms": 150})
for number in range(1, 2000):
    at = -1 if number < 1000 else random.randrange(end_ms)
    ends = {"from": 100 + number % 4, "to": random.randrange(200, 1500)}
    events.append({"t": at, "op": "pay", "id": -number, "amount": 300} | ends)
for second in range(8, end_ms // 1000 - 12, 12):
    at = second * 1000 + random.randrange(1000)
    for node in ["chain", "relay-0", "relay-1", "tower-0", "tower-1", "tower-2", "tower-3"]:
        events += [{"t": at, "op": "kill", "node": node}, {"t": at + 500, "op": "start", "node": node}]
print(*map(json.dumps, [world] + sorted(events, key=lambda it: it["t"])), sep="\n")' "${4:-3}" > "$work/script.jsonl"
status=0
LD_PRELOAD="$work/shim.so" POWER_LAB="$here/cut.py" POWER_SYNC_US=2000 \
    "$1" run "$work/script.jsonl" --out "$work/run" || status=1
echo "power cuts: $(cat "$work"/run/logs/* | grep -c '^power cut'), with unsynced pages: $(cat "$work"/run/logs/* | grep -c '^power cut.*: .')"
if grep -i damaged "$work"/run/logs/*; then status=1; fi
if [ $status = 0 ]; then rm -r "$work"; else echo "kept $work"; fi
exit $status
