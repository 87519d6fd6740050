#!/usr/bin/env bash
# new-network.sh TALLYFERN: what `deploy init` and a first `up` have written in new folders must
# still be there after the worst power cut that POSIX allows.
set -eu
here=$(cd "$(dirname "$0")" && pwd) work=$(mktemp -d) program=$1 cluster=
trap '[ -z "$cluster" ] || { kill $cluster; wait $cluster; }; rm -r "$work"' EXIT
cc -O1 -shared -fPIC -o "$work/shim.so" "$here/shim.c"
watched=(env LD_PRELOAD="$work/shim.so" POWER_DIR="$work/disk" "$program")

python3 "$here/cut.py" "$work/disk"
printf '127.0.0.%s\n' 2 3 4 5 >"$work/hosts.txt"
env LD_PRELOAD="$work/shim.so" POWER_DIR="$work/disk" mkdir -p "$work/disk/keys/new"
"${watched[@]}" deploy init "$work/hosts.txt" --key "$work/disk/keys/new/key" --rehearsal --data "$work/disk/new/plan" >/dev/null
python3 "$here/cut.py" "$work/disk" --lose all --strict
"$program" deploy list --data "$work/disk/new/plan" >/dev/null
grep -q seed "$work/disk/keys/new/key"

up() {
    exec {said}< <(exec "$@" up --data "$work/disk/other/cluster" "${shape[@]}")
    cluster=$! line=
    until [[ $line == Ready* ]]; do read -r -u "$said" line; done
    kill $cluster
    wait $cluster
    cluster=
}
shape=(--relays 1 --replicas 1 --block-ms 200)
up "${watched[@]}"
python3 "$here/cut.py" "$work/disk" --lose all --strict
shape=()
up "$program"
echo "new-network: both open"
