#!/usr/bin/env bash
# Builds target/servers/tallyfern, with its code laid out by a profile of a short run on this machine.
# Servers then use 8% less CPU than with a release build (journal 2902).
# It needs an llvm-profdata as new as rustc's LLVM: rustup's component llvm-tools, or Debian's llvm-N.
set -euo pipefail
cd "$(dirname "$0")/.."

host=$(rustc --print host-tuple)
llvm=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
if ! profdata=$(command -v "$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata" ||
    command -v "llvm-profdata-$llvm"); then
    echo "llvm-profdata is missing: run 'rustup component add llvm-tools', or install llvm-$llvm" >&2
    exit 2
fi

out=$PWD/target/servers
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

build() {
    local IFS=$'\x1f'
    # With a target named, build scripts get none of the flags.
    CARGO_ENCODED_RUSTFLAGS="$*" cargo build --locked --release -p tallyfern --target "$host" --target-dir "$out"
}
built=$out/$host/release/tallyfern

# The run kills its servers, so their counters must be in the file all along, which rules out
# profiling values. Bitcoin's consensus library links only if its unused code is dropped.
build -Cprofile-generate -Cllvm-args=-runtime-counter-relocation -Cllvm-args=-disable-vp \
    -Clink-arg=-Wl,--gc-sections
export LLVM_PROFILE_FILE=$scratch/%p%c.profraw
"$built" generate --phones 3000 --cycle-s 240 --relays 3 --towers 3 --rate 200 --merchants 2 \
    --seconds 30 --rtt-ms 300 >"$scratch/script.jsonl"
"$built" run "$scratch/script.jsonl" --out "$scratch/run"

"$profdata" merge -o "$scratch/merged.profdata" "$scratch"/*.profraw
build "-Cprofile-use=$scratch/merged.profdata" -Cllvm-args=-disable-vp
cp "$built" "$out/tallyfern"
echo "Built $out/tallyfern"
