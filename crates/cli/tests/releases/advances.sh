#!/usr/bin/env bash
# Makes the fixture of locks that 0.4.0 took in advance, for payments near their cutoff. Needs strace and jq.
#
#     advances.sh PROGRAM      writes advances/0.4.0.tar.xz beside this script
set -euo pipefail

if [ $# != 1 ]; then
    echo "usage: $0 PROGRAM" >&2
    exit 2
fi
program=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/advances/0.4.0.tar.xz
scratch=$(mktemp -d)
cd "$scratch"
unset TALLYFERN_DATA TALLYFERN_WALLET TALLYFERN_KEY_FILE TALLYFERN_PASSPHRASE TALLYFERN_MARKS
export XDG_CONFIG_HOME=$scratch/config XDG_STATE_HOME=$scratch/state

"$program" up --relays 3 --replicas 1 --penalty-window 600 >up.log &
up=$!
trap 'kill "$up" 2>/dev/null || true; rm -rf "$scratch"' EXIT

wallet() { "$program" wallet "$1" --wallet "$2" "${@:3}"; }
spare() { "$program" status --json | jq -s '[.. | .trunk_spare? | numbers] | add' || true; }

until grep -q Ready. up.log; do sleep 0.3; done
# Killed at such a call, as in cut.sh: before it stores its signature, sends it, or stores the answer.
cuts="pwrite64-10 pwrite64-23 fsync-4 fsync-5 pwrite64-28"
making=()
# shellcheck disable=SC2086 # One word for each cut.
for home in payer:0 payee-undrafted:1 $(printf 'payee-%s:1 ' $cuts); do
    wallet new "${home%:*}" --relay "${home#*:}" >/dev/null &
    making+=($!)
done
wait "${making[@]}"
for name in undrafted $cuts; do
    wallet pay payer "$(wallet invoice "payee-$name")" 50000 --expiry 55 >/dev/null
done
sleep 1
for cut in $cuts; do
    strace -o /dev/null -e "inject=${cut%-*}:signal=KILL:when=${cut#*-}" \
        "$program" wallet sync --wallet "payee-$cut" || true
done

# While its towers are silent, a payee releases nothing, and its lock is in no draft.
echo "The trunks can spare $(spare)."
mapfile -t nodes < <(pgrep -P "$up")
mapfile -t towers < <(pgrep -P "$up" -f ' tower ')
kill -STOP "${towers[@]}"
"$program" wallet sync --wallet payee-undrafted &
payee=$!
sleep 0.7
kill -STOP "$payee"
echo "The trunks can spare $(spare)."
kill -KILL "$up" "${nodes[@]}" "$payee"
wait || true

rm -r up.log tallyfern-data/logs/*
mkdir -p "$(dirname "$archive")"
tar --create --sparse --sort=name --owner=0 --group=0 . | xz -9 >"$archive"
ls -l "$archive"
