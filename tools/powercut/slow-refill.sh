#!/usr/bin/env bash
# slow-refill.sh TEST_PROGRAM: refills a replica under load, with fsyncs of $FSYNC_MS (200).
# It allows no election, so it needs a quiet machine. With --hung before the program, the other two
# replicas hang in a save instead, and nothing is timed.
set -eu
name=an_empty_replica_catches_up_on_slow_disks_with_no_election
# Off, as only the timed case shows elections on slow disks. It gives the same result on a busy
# machine: use it there, as CI does. The gain was not measured (journal 893).
if [[ $1 == --hung ]]; then
    name=an_empty_replica_catches_up_while_both_others_hang_in_a_save
    shift
fi
here=$(cd "$(dirname "$0")" && pwd) work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
cc -O1 -shared -fPIC -o "$work/shim.so" "$here/shim.c"
python3 "$here/cut.py" "$work/disk"
LD_PRELOAD="$work/shim.so" POWER_DIR="$work/disk" timeout 600 "$1" --exact "power::$name" --ignored --nocapture || exit 1
