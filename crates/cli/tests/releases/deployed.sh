#!/usr/bin/env bash
# Makes the fixture of a network that a release has deployed on three hosts, with a payment held.
#
#     deployed.sh PROGRAM NAME      writes deployed/NAME.tar.xz beside this script
set -euo pipefail

program=$(realpath "${1:?name the program}")
here=$(realpath "$(dirname "$0")")
archive=$here/deployed/${2:?name the release}.tar.xz
scratch=$(mktemp -d)
chmod 755 "$scratch"
cd "$scratch"
unset "${!TALLYFERN_@}"
export XDG_CONFIG_HOME=$scratch/config XDG_STATE_HOME=$scratch/state TALLYFERN_SSH=$here/../host/ssh
trap '"$program" deploy stop --force >/dev/null; rm -rf "$scratch"' EXIT

printf '127.0.62.%s\n' 1 2 3 >hosts.txt
"$program" deploy init hosts.txt --towers 3 --key signing.key --block-ms 300 --first-port 17000
"$program" deploy apply
"$program" wallet new --wallet alice --relay 0
"$program" wallet new --wallet bob --relay 1
"$program" wallet pay --wallet alice "$("$program" wallet invoice --wallet bob)" 2500
"$program" deploy stop --force

rm -r machines/*/run machines/*/root/bin/tallyfern
tar --create --sparse --sort=name --numeric-owner . | xz -9 >"$archive"
ls -l "$archive"
