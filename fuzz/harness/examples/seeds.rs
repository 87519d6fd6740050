//! Runs a target on seeded inputs with no coverage, or replays one file.
//!
//!     seeds plots|decoders FIRST..END
//!     seeds decoders FIRST..END PLACE      only the one at this place of `DECODERS`
//!     RUST_LOG=debug seeds plots|decoders FILE

use std::panic::catch_unwind;
use std::process::ExitCode;

use tallyfern_fuzz::dice::seeded_input;

fn main() -> ExitCode {
    tracing_subscriber::fmt::init();
    let mut arguments: Vec<_> = std::env::args().skip(1).collect();
    let place: Option<u8> = arguments.get(2).and_then(|it| it.parse().ok());
    arguments.pop_if(|_| place.is_some());
    let (target, source): (fn(&[u8]), _) = match &arguments[..] {
        [name, source] if name == "plots" => (|input| drop(tallyfern_fuzz::play(input)), source),
        [name, source] if name == "decoders" => (tallyfern_fuzz::decode, source),
        _ => {
            eprintln!("usage: seeds plots|decoders FIRST..END|FILE [PLACE]");
            return ExitCode::from(2);
        }
    };
    let seeds = source.split_once("..");
    let Some(seeds) = seeds.and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?)) else {
        target(&std::fs::read(source).expect("the input file can be read"));
        return ExitCode::SUCCESS;
    };
    let input = |seed| Vec::from_iter(place.into_iter().chain(seeded_input(seed)));
    let fails = |&seed: &u64| catch_unwind(|| target(&input(seed))).is_err();
    let failures = seeds.filter(fails).inspect(|seed| eprintln!("seed {seed} fails")).count();
    ExitCode::from(u8::from(failures > 0))
}
