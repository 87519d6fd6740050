#!/usr/bin/env bash
# Drains a network that a release before 0.7.0 runs, checks each step, and keeps it as a fixture.
#
#     drained.sh OLD NEW NAME      writes deployed/NAME-drained.tar.xz beside this script
#
# NEW is the program of 0.8.0, which has `deploy drain-payments`.
set -euo pipefail

old=$(realpath "${1:?name the old program}")
new=$(realpath "${2:?name the new program}")
here=$(realpath "$(dirname "$0")")
archive=$here/deployed/${3:?name the release}-drained.tar.xz
scratch=$(mktemp -d)
chmod 755 "$scratch"
cd "$scratch"
unset "${!TALLYFERN_@}"
export XDG_CONFIG_HOME=$scratch/config XDG_STATE_HOME=$scratch/state TALLYFERN_SSH=$here/../host/ssh
trap '"$old" deploy stop --force >/dev/null; rm -rf "$scratch"' EXIT

# says TEXT COMMAND...
says() { ("${@:2}" 2>&1 || true) | tee /dev/stderr | grep -F "$1" >/dev/null; }

printf '127.0.62.%s\n' 1 2 3 >hosts.txt
"$old" deploy init hosts.txt --towers 3 --key signing.key --block-ms 300 --first-port 17000
"$old" deploy apply
"$old" wallet new --wallet alice --relay 0
"$old" wallet new --wallet bob --relay 1
"$old" wallet new --wallet carol --relay 0
bob=$("$old" wallet invoice --wallet bob)
# An upgrade would put it past its cutoff.
"$old" wallet pay --wallet alice "$bob" 2500 --expiry 1100

says "no node was stopped" "$new" deploy stop --force
says "still hold 1 payment" "$new" deploy drain-payments --key signing.key
says rejected "$old" wallet pay --wallet carol "$bob" 99
"$old" wallet sync --wallet bob
says received "$old" wallet history --wallet bob
"$old" wallet sync --wallet alice
"$new" status || true
"$new" deploy stop --force

rm -r machines/*/run machines/*/root/bin/tallyfern
tar --create --sparse --sort=name --numeric-owner . | xz -9 >"$archive"
ls -l "$archive"
