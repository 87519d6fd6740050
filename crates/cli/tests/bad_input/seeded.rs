//! The fuzz targets on fixed seeds. `docs/internals/fuzzing.md` tells how to replay one.

use std::ops::Range;
use std::panic::catch_unwind;

use tallyfern_fuzz::dice::seeded_input;
use tallyfern_fuzz::{decode, play};

fn run(target: fn(&[u8]), seeds: Range<u64>) {
    for seed in seeds {
        assert!(catch_unwind(|| target(&seeded_input(seed))).is_ok(), "seed {seed} fails");
    }
}

#[test]
fn no_decoder_panics_or_takes_what_was_changed() {
    run(decode, 0..3000);
}

#[test]
fn bystanders_pay_each_other_whatever_a_villain_does() {
    run(|input| drop(play(input)), 0..60);
}

#[test]
fn the_fuzzer_can_invent_a_peers_message_with_an_empty_field() {
    decode(&[3, 36, 203, 48]);
}
