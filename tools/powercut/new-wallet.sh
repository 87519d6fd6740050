#!/usr/bin/env bash
# new-wallet.sh TALLYFERN: a first wallet, whose key, mark and file are all in new folders, must
# still pay after the worst power cut that POSIX allows.
set -eu
here=$(cd "$(dirname "$0")" && pwd) work=$(mktemp -d) program=$1
export TALLYFERN_DATA=$work/net
unset XDG_CONFIG_HOME XDG_STATE_HOME
exec {up}< <(exec "$program" up --relays 1 --replicas 1 --block-ms 200)
cluster=$!
trap 'kill $cluster; wait $cluster; rm -r "$work"' EXIT
cc -O1 -shared -fPIC -o "$work/shim.so" "$here/shim.c"
until [[ ${line-} == Ready* ]]; do read -r -u "$up" line; done

wallet() {
    HOME=$work/phone LD_PRELOAD=$work/shim.so POWER_DIR=$work/phone \
        "$program" wallet "$1" -w "$work/phone/new/folders/a.wallet" --wait 90 >/dev/null
}
python3 "$here/cut.py" "$work/phone"
wallet new
python3 "$here/cut.py" "$work/phone" --lose all --strict
wallet sync
echo "new-wallet: it opens, and is no copy"
