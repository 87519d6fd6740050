#!/usr/bin/env bash
# Makes a release's fixture of a deployment on a market day: a replicated chain, diaries, purses,
# tickets, orders, an office, books, a registrar and passes. It is stopped cleanly, or loses power.
# Needs cc and curl.
#
#     market.sh PROGRAM NAME stopped|power-cut      writes market/NAME-ENDING.tar.xz beside this script
set -euo pipefail

# Tests on the same hosts take turns, so give each release its own.
case ${3-} in
stopped) hosts=127.70.5 sites=3 ;;
power-cut) hosts=127.70.6 sites=4 ;;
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
has_pass() { wallet sync "$1" && wallet pass "$1" --json | grep '"tier"'; }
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
for host in $(seq 2 $((sites + 1))); do echo "$hosts.$host site=site$host"; done >hosts.txt
"$program" deploy init hosts.txt --key signing.key --rehearsal --first-port 17000 \
    --block-ms 200 --penalty-window 600 --currency KES:2
python3 "$powercut/cut.py" tallyfern-data
"${watched[@]}" deploy apply
mkdir codes shown
for home in buyer:0 trader:1 firm:0 worker:1 lost:0 hoarder:1 barred:0 sleeper:1; do
    name=${home%:*}
    wallet new "$name" --relay "${home#*:}" >/dev/null
    wallet invoice "$name" >"codes/$name"
done
pay barred sleeper 450 --id 1 --expiry 900000

# Two numbers, and passes in two tiers, of which one is suspended.
"$program" registrar init --country KE --address "$hosts.2:17440" >codes/registrar
"$program" registrar add 0712345678 "$(cat codes/worker)" 'Amina Otieno'
"$program" registrar add 523456 "$(cat codes/trader)" 'Tea Stall'
"$program" registrar serve --http "$hosts.2:17430" >/dev/null &
registrar=$!
policy() { "$program" policy --key signing.key "$@"; }
policy --registrar "$(cat codes/registrar)"
policy --tier basic --payment 50000 --day 100000 --balance 2000000
policy --tier small --payment 4000 --day 5000 --balance 2000000
"${watched[@]}" deploy apply
retry "$program" registrar pass "$(cat codes/lost)" --tier small
"$program" registrar pass "$(cat codes/barred)" --tier basic
"$program" registrar suspend "$(cat codes/barred)"
policy --passes on
"${watched[@]}" deploy apply
for name in buyer lost barred; do retry has_pass $name; done
wallet contact buyer add 523456
wallet contact lost add 0712345678
for order in paid:2500 ticket:3100 unpaid:700; do
    wallet invoice trader --order "${order%:*}" --amount "${order#*:}" >"codes/${order%:*}"
done

# An order that is paid, and refunded in part.
pay buyer paid --id 1
retry shows trader '"spendable":1002500'
wallet history trader --json | grep -o '"reference":"[^"]*' | cut -d'"' -f4 >reference
wallet refund trader "$(cat reference)" 500

# A phone that is lost with one payment delivered and one held. Only its diary has the first.
wallet pay lost 0712345678 4000 --id 1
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

# So many notes that their channel is spliced into the prepaid kind, and stored in pieces.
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

# A payee that is lost once it has signed a blank draft. Its payer's relay is silent, so that stays blank.
mapfile -t silent < <(cut -d' ' -f1 tallyfern-data/hosts/*/logs/relay-0.*.pid)
kill -STOP "${silent[@]}"
timeout -s KILL 1 "${watched[@]}" wallet sync --wallet sleeper || true
sleep 3
kill -CONT "${silent[@]}"
retry "$program" books

for name in buyer trader firm worker hoarder barred sleeper; do
    { wallet balance $name --json && wallet history $name --json --limit 999; } >shown/$name
done
"$program" books --json >./books
if [ "$3" = stopped ]; then
    kill $daemon $registrar
    wait $daemon
    "$program" deploy stop --force
else
    cut -d' ' -f1 tallyfern-data/hosts/*/logs/*.pid | xargs kill -KILL $daemon $registrar
    sleep 2
    python3 "$powercut/cut.py" tallyfern-data
fi
rm -rf shim.so tallyfern-data.power tallyfern-data/hosts/*/logs/* tallyfern-data/wallets/lost.*
mkdir -p "$here/market"
tar --create --sparse --sort=name --owner=0 --group=0 . | xz -9 >"$archive"
ls -l "$archive"
