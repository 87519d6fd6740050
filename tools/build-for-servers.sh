#!/usr/bin/env bash
# Builds target/servers/tallyfern: optimized by a profile of a short storm on this machine.
# It needs an llvm-profdata as new as rustc's LLVM: rustup's component llvm-tools, or one on the PATH.
set -euo pipefail
cd "$(dirname "$0")/.."

host=$(rustc --print host-tuple)
llvm=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
# An older tool cannot read the counts, which would show only after the first build and the storm.
is_new_enough() {
    local version
    version=$("$1" merge --version 2>/dev/null | sed -n 's/.*LLVM version \([0-9]*\).*/\1/p')
    ((${version:-0} >= llvm))
}
profdata=
for tool in "$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata" "llvm-profdata-$llvm" llvm-profdata; do
    if is_new_enough "$tool"; then
        profdata=$tool
        break
    fi
done
if [[ -z $profdata ]]; then
    echo "no llvm-profdata of LLVM $llvm or later: run 'rustup component add llvm-tools', or install llvm-$llvm" >&2
    exit 2
fi

out=$PWD/target/servers
built=$out/$host/release/tallyfern
training=$out/training
rm -rf "$training"
mkdir -p "$training"

step() { printf '[%d:%02d] %s\n' $((SECONDS / 60)) $((SECONDS % 60)) "$1"; }

# Not with fat LTO: the second build had then not ended after 17 minutes on 32 cores (journal 9363).
build() {
    local IFS=$'\x1f'
    # With a target named, build scripts get none of the flags.
    CARGO_ENCODED_RUSTFLAGS="$*" TALLYFERN_BUILT_FOR_SERVERS=1 \
        cargo build --locked --release -p tallyfern --target "$host" --target-dir "$out"
}

step "1 of 3: building a program that counts what it does"
# The run kills its servers, so their counters must be in the file all along, which rules out
# profiling values. Bitcoin's consensus library links only if its unused code is dropped.
build -Cprofile-generate -Cllvm-args=-runtime-counter-relocation -Cllvm-args=-disable-vp \
    -Clink-arg=-Wl,--gc-sections

step "2 of 3: playing a storm, whose files are in $training"
export LLVM_PROFILE_FILE=$training/%p%c.profraw
"$built" generate --phones 4000 --cycle-s 40 --relays 2 --towers 4 --rate 230 --merchants 1 \
    --merchant-share 0.1 --seconds 45 --rtt-ms 300 >"$training/script.jsonl"
timeout --verbose 15m "$built" run "$training/script.jsonl" --out "$training/run"
"$profdata" merge -o "$training/merged.profdata" "$training"/*.profraw

step "3 of 3: building the program by those counts"
build "-Cprofile-use=$training/merged.profdata" -Cllvm-args=-disable-vp
cp "$built" "$out/tallyfern"
rm -rf "$training"
step "built $out/tallyfern"
