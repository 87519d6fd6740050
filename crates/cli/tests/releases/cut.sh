#!/usr/bin/env bash
# Makes a release's fixture of wallets that were killed in mid-claim and in mid-update. Needs strace.
#
#     cut.sh PROGRAM NAME      writes cut/NAME.tar.xz beside this script
set -euo pipefail

if [ $# != 2 ]; then
    echo "usage: $0 PROGRAM NAME" >&2
    exit 2
fi
program=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/cut/$2.tar.xz
scratch=$(mktemp -d)
cd "$scratch"
unset TALLYFERN_DATA TALLYFERN_WALLET TALLYFERN_KEY_FILE TALLYFERN_PASSPHRASE TALLYFERN_MARKS
export XDG_CONFIG_HOME=$scratch/config XDG_STATE_HOME=$scratch/state

"$program" up --relays 3 --block-ms 200 --penalty-window 600 >up.log &
up=$!
trap 'kill "$up" 2>/dev/null || true; rm -rf "$scratch"' EXIT

wallet() { "$program" wallet "$1" --wallet "$2" "${@:3}"; }
# CALL-N: killed at its Nth such call. At an fsync a turn is stored and not sent. At the write
# after its mark's fdatasync, it is sent and its answer is not stored.
killed() {
    strace -o /dev/null -e "inject=${1%-*}:signal=KILL:when=${1#*-}" \
        "$program" wallet "$2" --wallet "$3" "${@:4}" || true
}
# The cuts of a whole run of this command, from its first turn on.
cuts() {
    strace -o trace -e trace=fsync,fdatasync,pwrite64 "$program" wallet "$1" --wallet "$2" "${@:3}" >/dev/null
    awk -F'(' '$1 == "fsync" && ++syncs >= 4 { print "fsync-" syncs }
        $1 == "pwrite64" && ++writes && last == "fdatasync" && syncs >= 4 { print "pwrite64-" writes }
        { last = $1 }' trace
}

until grep -q Ready. up.log; do sleep 0.3; done
wallet new payer --relay 0 >/dev/null
wallet new shop --relay 1 >/dev/null
shop=$(wallet invoice shop)
payer_cuts=$(cuts pay payer "$shop" 500 --id 1 --expiry 3000 | sed -n 1,8p)
sleep 2
# A payee's first turn changes no channel, and these must reach past its reveal.
payee_cuts=$(cuts sync shop | sed -n 3,10p)

making=()
for cut in $payee_cuts; do
    wallet new "payee-$cut" --relay 1 >/dev/null &
    making+=($!)
done
for cut in $payer_cuts; do
    wallet new "payer-$cut" --relay 0 >/dev/null &
    making+=($!)
done
wait "${making[@]}"

for cut in $payee_cuts; do
    wallet pay payer "$(wallet invoice "payee-$cut")" 50000 --expiry 3000
done
sleep 2
for cut in $payee_cuts; do
    killed "$cut" sync "payee-$cut"
done
for cut in $payer_cuts; do
    killed "$cut" pay "payer-$cut" "$shop" 500 --id 1 --expiry 3000 --send-within 36500d
done
sleep 2

kill "$up"
wait "$up"
rm -r up.log trace tallyfern-data/logs/*
mkdir -p "$(dirname "$archive")"
tar --create --sparse --sort=name --owner=0 --group=0 . | xz -9 >"$archive"
ls -l "$archive"
