#!/usr/bin/env bash
# slow-refill.sh TEST_PROGRAM: refills a replica under load, with fsyncs of $FSYNC_MS (200).
set -eu
here=$(cd "$(dirname "$0")" && pwd) work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
cc -O1 -shared -fPIC -o "$work/shim.so" "$here/shim.c"
python3 "$here/cut.py" "$work/disk"
LD_PRELOAD="$work/shim.so" POWER_DIR="$work/disk" "$1" --exact power::an_empty_replica_catches_up_on_slow_disks_with_no_election --ignored --nocapture || exit 1
