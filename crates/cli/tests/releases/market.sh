#!/usr/bin/env bash
# Makes a release's fixture of a deployment on a market day: a replicated chain, diaries, purses,
# tickets, orders, an office and books. It is stopped cleanly, or loses power. Needs cc and curl.
#
#     market.sh PROGRAM NAME stopped|power-cut      writes market/NAME-ENDING.tar.xz beside this script
set -euo pipefail

case ${3-} in
stopped) hosts=127.70.3 sites=3 ;;
power-cut) hosts=127.70.4 sites=4 ;;
*) echo "usage: $0 PROGRAM NAME stopped|power-cut" >&2 && exit 2 ;;
esac
program=$(realpath "$1") here=$(realpath "$(dirname "$0")") scratch=$(mktemp -d)
archive=$here/market/$2-$3.tar.xz powercut=$here/../../../../tools/powercut
cd "$scratch"
unset TALLYFERN_DATA TALLYFERN_WALLET TALLYFERN_KEY_FILE TALLYFERN_PASSPHRASE TALLYFERN_MARKS
export XDG_CONFIG_HOME=$scratch/config XDG_STATE_HOME=$scratch/state
trap 'jobs -p | xargs -r kill; "$program" deploy stop --force >/dev/null; rm -rf "$scratch"' EXIT

cc -O1 -shared -fPIC -o shim.so "$powercut/shim.c"
watched=(env LD_PRELOAD="$scratch/shim.so" POWER_DIR="$scratch/tallyfern-data" "$program")
wallet() { "${watched[@]}" wallet "$1" "${@:3}" --wallet "$2"; }
pay() { wallet pay "$1" "$(cat "codes/$2")" "${@:3}"; }
shows() { wallet sync "$1" --json | grep "$2"; }
api() {
    curl -sS --fail-with-body --noproxy '*' -H "Authorization: Bearer $(cat token)" \
        -X "$1" "$hosts.2:17420/v1/$2" ${3:+-d "$3"}
}
retry() {
    for _ in $(seq 100); do
        if "$@" >/dev/null; then return; fi
        sleep 0.3
    done
    echo "gave up on: $*" >&2
    return 1
}

# These ports are below those that the system hands out, so the tests can use them as they are.
seq -f "$hosts.%g" 2 $((sites + 1)) >hosts.txt
"$program" deploy init hosts.txt --key signing.key --rehearsal --first-port 17000 \
    --block-ms 200 --penalty-window 600 --currency KES:2
python3 "$powercut/cut.py" tallyfern-data
"${watched[@]}" deploy apply
mkdir codes shown
for home in buyer:0 trader:1 firm:0 worker:1 lost:0 hoarder:1; do
    name=${home%:*}
    wallet new "$name" --relay "${home#*:}" >/dev/null
    wallet invoice "$name" >"codes/$name"
done
for order in paid:2500 ticket:3100 unpaid:700; do
    wallet invoice trader --order "${order%:*}" --amount "${order#*:}" >"codes/${order%:*}"
done

# An order that is paid, and refunded in part.
pay buyer paid --id 1
retry shows trader '"spendable":1002500'
wallet history trader --json | grep -o '"reference":"[^"]*' | cut -d'"' -f4 >reference
wallet refund trader "$(cat reference)" 500

# A phone that is lost with one payment delivered and one held. Only its diary has the first.
pay lost worker 4000 --id 1
retry shows worker '"spendable":1004000'
retry shows lost '"sending":0'
pay lost worker 600 --id 2
wallet words lost >lost.words

# Open and bound notes, a sale in each, and a ticket. The trader has accepted them, and not synced.
wallet purse buyer --keep 5000 --lasting 2d
wallet till trader --cap 10000
pay buyer trader 325 --from-purse --id 2 | grep -o 'tallynotes1[a-z0-9]*' >codes/open-notes
wallet accept trader "$(cat codes/open-notes)"
pay buyer ticket --id 3 --expiry 900000
wallet ticket buyer 3 | grep -o 'tallyticket1[a-z0-9]*' >codes/accepted-ticket
wallet accept trader "$(cat codes/accepted-ticket)"
wallet purse buyer --keep 2000 --for "$(cat codes/trader)" --lasting 2d
pay buyer trader 140 --from-purse --id 4 | grep -o 'tallynotes1[a-z0-9]*' >codes/bound-notes
wallet accept trader "$(cat codes/bound-notes)"

# So many notes that their channel is spliced into the prepaid kind.
wallet purse hoarder --keep 20000 --lasting 2d
wallet purse hoarder --keep 20000 --for "$(cat codes/trader)" --lasting 2d
wallet purse hoarder --keep 20000 --for "$(cat codes/worker)" --lasting 2d
wallet sync hoarder

# An office with a token, a key, a batch and a cursor. Its payments are held.
wallet token firm add shop --may read,receive,spend --daily-limit 100000 >./token
"${watched[@]}" wallet serve --wallet firm --listen "$hosts.2:17420" >/dev/null &
daemon=$!
retry api GET info
api PUT payments/bill-7 "{\"to\": \"$(cat codes/worker)\", \"amount\": \"900\"}"
printf 'name,invoice,amount (KES),memo\nAmina,%s,125.50,Week 1\nBaraka,%s,80,Week 1\n' \
    "$(cat codes/worker)" "$(cat codes/trader)" >wages.csv
wallet pay-batch firm wages.csv --batch week-1
api GET events | grep -o '"number":[0-9]*' | tail -n 1 | cut -d: -f2 >cursor
api PUT consumers/till "{\"after\": $(cat cursor)}"

for name in buyer trader firm worker hoarder; do
    { wallet balance $name --json && wallet history $name --json --limit 999; } >shown/$name
done
"$program" books --json >./books
if [ "$3" = stopped ]; then
    kill $daemon
    wait $daemon
    "$program" deploy stop --force
else
    cut -d' ' -f1 tallyfern-data/hosts/*/logs/*.pid | xargs kill -KILL $daemon
    sleep 2
    python3 "$powercut/cut.py" tallyfern-data
fi
rm -rf shim.so tallyfern-data.power tallyfern-data/hosts/*/logs/* tallyfern-data/wallets/lost.*
mkdir -p "$here/market"
tar --create --sparse --sort=name --owner=0 --group=0 . | xz -9 >"$archive"
ls -l "$archive"
