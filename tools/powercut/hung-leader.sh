#!/usr/bin/env bash
# hung-leader.sh TALLYFERN: a lab run in which the disk of relay 0's leader hangs for 50 s.
# Exits with 1 if the audit finds a violation, or if no other replica takes over.
set -eu
here=$(cd "$(dirname "$0")" && pwd) work=$(mktemp -d)
cc -O1 -shared -fPIC -o "$work/shim.so" "$here/shim.c"
"$1" generate --phones 500 --cycle-s 60 --relays 2 --towers 3 --rate 50 --offline-share 0.1 --seconds 70 > "$work/script.jsonl"
LD_PRELOAD="$work/shim.so" POWER_LAB="$here/cut.py" "$1" run "$work/script.jsonl" --out "$work/run" > "$work/log" 2>&1 &
run=$!
until grep -q '^playing' "$work/log"; do kill -0 $run; sleep 1; done
sleep 5
leader() { grep -H 'replica leads' "$work"/run/logs/relay-0.* | sort -t: -k2 | tail -n 1 | sed 's|.*/\(relay-0.[0-9]\).log:.*|\1|'; }
hung=$(leader)
echo "0 always ${2:-sync}" > "$work/run/data/$hung.power/fault"
echo "$(date -u +%T) the disk of $hung hangs"
sleep 50
status=0
[ "$(leader)" != "$hung" ] || status=1
rm "$work/run/data/$hung.power/fault"
wait $run || status=1
grep -hE 'replica leads|gives up' "$work"/run/logs/relay-0.* | sort
tail -n 12 "$work/log"
rm -r "$work"
exit $status
