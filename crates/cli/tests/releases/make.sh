#!/usr/bin/env bash
# Makes a release's fixture: a whole network, stopped in mid-life, and what its wallets showed.
#
#     make.sh PROGRAM NAME      writes NAME.tar.xz beside this script
set -euo pipefail

if [ $# != 2 ]; then
    echo "usage: $0 PROGRAM NAME" >&2
    exit 2
fi
program=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/$2.tar.xz
scratch=$(mktemp -d)
cd "$scratch"
unset TALLYFERN_DATA TALLYFERN_WALLET TALLYFERN_KEY_FILE TALLYFERN_PASSPHRASE TALLYFERN_MARKS
export XDG_CONFIG_HOME=$scratch/config XDG_STATE_HOME=$scratch/state

"$program" up --relays 3 --block-ms 200 --penalty-window 600 >up.log &
up=$!
trap 'kill "$up" 2>/dev/null || true; rm -rf "$scratch"' EXIT

wallet() { "$program" wallet "$1" --wallet "$2" "${@:3}"; }
pay() { wallet pay "$1" "$(cat "invoices/$2")" "${@:3}"; }
copy() { cp "tallyfern-data/wallets/$1.wallet" "tallyfern-data/wallets/$1-old.wallet"; }
shows() { wallet sync "$1" --json | grep "$2"; }
has_moved() { wallet sync "$1" && [ "$(wallet invoice "$1")" != "$(cat "invoices/$1")" ]; }
retry() {
    for _ in $(seq 100); do
        if "$@" >/dev/null; then return; fi
        sleep 0.3
    done
    echo "gave up on: $*" >&2
    return 1
}

retry grep Ready. up.log
mkdir invoices shown
for home in payer:0 payee:1 splicer:0 closer:1 victim:1 cheat:0 lost:1 mover:2; do
    name=${home%:*}
    wallet new "$name" --relay "${home#*:}" >/dev/null
    wallet invoice "$name" >"invoices/$name"
done
wallet words lost >lost.words

# Delivered payments. The copies keep states that are then revoked.
copy victim
copy cheat
pay payer payee 2500 --id 1 --memo 'maize, 2 sacks 🌽'
pay payer victim 30000 --id 2
pay cheat lost 40000 --id 1
retry shows payee '"spendable":1002500'
retry shows victim '"spendable":1030000'
retry shows lost '"spendable":1040000'
retry shows cheat '"sending":0'

# A refund.
pay payer payee 400 --id 3 --expiry 1215
retry shows payer '"sending":0'

# A forwarding record.
"$program" relays drain 2
retry has_moved mover
retry shows mover '"status":"open"'

# Held payments: across relays, within one, and over a splice.
pay payer payee 7000 --id 4 --memo 'school fees'
pay payer splicer 600 --id 5
pay splicer payee 900 --id 1
wallet withdraw splicer 20000 "$(wallet deposit payee --offline)"

# A close that is still in its penalty window, and a payment that is still in an outbox.
wallet close closer
pay payer mover 50 --id 6 --offline --send-within 36500d

kill "$up"
wait "$up"
for invoice in invoices/*; do
    name=${invoice#*/}
    { wallet balance "$name" --json && wallet history "$name" --json; } >"shown/$name"
done
rm -r up.log tallyfern-data/logs/*
tar --create --sparse --sort=name --owner=0 --group=0 . | xz -9 >"$archive"
ls -l "$archive"
